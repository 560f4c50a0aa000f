// tarn._native, which _native.pyi describes. Values cross as plain buffers, so the module does not
// depend on NumPy's version.

#include <xxhash.h>

#include "base/os/process.hpp"
#include "caller/dynamic/copy.hpp"
#include "caller/dynamic/loops.hpp"
#include "files/additions.hpp"
#include "files/agreement.hpp"
#include "files/calendar.hpp"
#include "files/digest.hpp"
#include "files/labels/reopening.hpp"
#include "files/labels/steps_note.hpp"
#include "files/labels/stored.hpp"
#include "files/meaning.hpp"
#include "files/merged_attributes.hpp"
#include "native/bulk.hpp"
#include "native/calls.hpp"
#include "native/expressions.hpp"
#include "native/graphs.hpp"
#include "native/transactions.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/selection.hpp"
#include "tarn/jobs.hpp"

namespace tarn::python {
namespace {

using dynamic::Shape;
using enum Effect;

using TypedBytes = std::pair<std::string, Object>;

TypedBytes bytes_of(const labels::Values& values) {
  return {std::string(name_of(values.type)),
          Object::bytes({reinterpret_cast<const char*>(values.bytes.data()), values.bytes.size()})};
}

// Text comes as NumPy's strings of one length.
TypedBytes bytes_of(const labels::Label& label) {
  if (!label.text) return bytes_of(label.values);
  const Object array = call_python(Object::imported("numpy").attribute("array"), *label.text, "U");
  return {string_in(array.attribute("dtype").attribute("str")),
          call_python(array.attribute("tobytes"))};
}

Object object_of(const labels::Attribute& attribute) {
  if (const auto* values = std::get_if<labels::Values>(&attribute))
    return to_python(bytes_of(*values));
  if (const auto* strings = std::get_if<labels::Strings>(&attribute)) return to_python(*strings);
  Object text = to_python(labels::text_of(attribute));
  if (std::holds_alternative<std::string>(attribute)) return text;
  return call_python(Object::imported("json").attribute("loads"), text);
}

Object dict_of(const labels::TypedAttributes& attributes) {
  Object result = Object::owning(PyDict_New());
  for (const auto& [name, value] : attributes) result.set_item(to_python(name), object_of(value));
  return result;
}

// Calls `operation(element, values)`, which may change the values.
template <class Operation>
auto element_method(Operation operation) {
  return [=](const Handle& handle, const Shape& index, const Object& values) {
    run_writing(handle, [=, array = handle.array, memory = Memory(values, true),
                         given = copy_of<std::byte>(values)] {
      std::ranges::copy(given, memory.bytes().begin());  // This may be a second try.
      array.visit([&]<class T>(const Array<T, kMaxRank>& typed) {
        if (memory.bytes().size() != 2 * sizeof(T)) throw Error("an element takes two values");
        operation(typed[dynamic::widened(index, 0)], reinterpret_cast<T*>(memory.bytes().data()));
      });
    });
  };
}

void define_elements(const Scope& type) {
  // NOLINTBEGIN(bugprone-move-forwarding-reference): an element is always an rvalue.
  type.def("write", element_method([](auto&& at, auto* values) { std::move(at) = *values; }));
  type.def("fetch_add", element_method([](auto&& at, auto* values) {
             *values = std::move(at).fetch_add(*values);
           }));
  type.def("compare_exchange", element_method([](auto&& at, auto* values) {
             std::move(at).compare_exchange(values[0], values[1]);
           }));
  // NOLINTEND(bugprone-move-forwarding-reference)
}

void define_reads(const Scope& type) {
  type.def("read", [](const Handle& self, const Shape& index, const Object& out) {
    run_getting(
        sources_of(self), [=, array = self.array, memory = Memory(out, true)](const Get& get) {
          if (get) return read_box(array, get, {index, Shape(index.size(), 1)}, memory.bytes());
          array.visit([&]<class T>(const Array<T, kMaxRank>& typed) {
            if (memory.bytes().size() != sizeof(T)) throw Error("an element has one value");
            *reinterpret_cast<T*>(memory.bytes().data()) = typed[dynamic::widened(index, 0)];
          });
        });
  });
  type.def("read_box", [](const Handle& self, Shape first, Shape extents, const Object& out) {
    run_getting(sources_of(self),
                [=, array = self.array, memory = Memory(out, true)](const Get& get) {
                  read_box(array, get, {first, extents}, memory.bytes());
                });
  });
  type.def(
      "read_outer", [](const Handle& self, const std::vector<Object>& axes, const Object& out) {
        std::vector<Shape> indices;
        indices.reserve(axes.size());
        for (const Object& axis : axes) indices.push_back(copy_of<Index>(axis));
        run_getting(sources_of(self),
                    [indices = std::move(indices), array = self.array, memory = Memory(out, true)](
                        const Get& get) { read_outer(array, get, indices, memory.bytes()); });
      });
  type.def("gather", [](const Handle& self, const Object& places, const Object& out) {
    run_getting(sources_of(self),
                [wanted = copy_of<Index>(places), array = self.array, memory = Memory(out, true)](
                    const Get& get) { read_places(array, get, wanted, memory.bytes()); });
  });
  type.def("result_type", [](const Handle& self, dynamic::Reduction reduction) {
    return name_of(dynamic::result_type(reduction, self.array.type()));
  });
  type.def("reduce", [](const Handle& self, dynamic::Reduction reduction,
                        const std::vector<int>& axes, const Object& out) {
    run_reading(sources_of(self), [=, array = self.array, memory = Memory(out, true)] {
      dynamic::reduce_axes(array, reduction, axes, memory.bytes());
    });
  });
}

// Integers cross as such, since a double would round times in nanoseconds.
using NewElements =
    std::map<std::string,
             std::variant<std::vector<std::int64_t>, std::vector<double>, labels::Strings>>;

labels::NewElements exactly(const NewElements& given) {
  labels::NewElements more;
  for (const auto& entry : given) {
    const auto add = [&]<class T>(const std::vector<T>& all) {
      using Element = std::conditional_t<std::is_arithmetic_v<T>, labels::Number, T>;
      more[entry.first] = std::vector<Element>(all.begin(), all.end());
    };
    std::visit(add, entry.second);
  }
  return more;
}

// What came with new values: the name of a label, or none for the array's own, and attributes.
using Meanings = std::vector<std::pair<std::string, labels::TypedAttributes>>;

void check_additions(const labels::Labelled& array, const labels::NewElements& more,
                     const Meanings& meanings) {
  if (more.empty() && meanings.empty()) return;
  const labels::Field field = labels::load(array);
  try {
    for (const auto& [name, attributes] : meanings) files::check_meaning(field, name, attributes);
  } catch (const Error& error) {
    throw std::invalid_argument(fmt::format(
        "{}. Convert them, or if only their attributes are wrong, give np.asarray() of them",
        error.what()));
  }
  files::check_times(field, more);
}

// What the new values leave unsaid agrees.
void merge_meanings(labels::Field& array, const Meanings& meanings, files::Warnings& warnings) {
  for (const auto& [name, attributes] : meanings) {
    if (!name.empty()) continue;
    labels::Field given{array.variable};
    for (const auto& [key, value] : attributes) given.variable.attributes[key] = value;
    files::merge_attributes(array, given, /*is_array=*/true, warnings);
  }
}

void define_writes(const Scope& type) {
  type.def("write_box", [](const Handle& self, Shape first, Shape extents, const Object& in) {
    run_writing(self, [=, array = self.array, memory = Memory(in, false)] {
      write_box(array, {first, extents}, memory.bytes());
    });
  });
  type.def("append", [](const Handle& self, const Shape& extents, const Object& in,
                        const NewElements& given,
                        const std::vector<std::pair<std::string, GivenAttributes>>& described,
                        const std::optional<SharedReadSet>& reads) {
    reads ? reads->set->note_target(self.record) : allow_change();
    const labels::NewElements more = exactly(given);
    Meanings meanings;
    bool holds_steps = false;
    for (const auto& [name, all] : described)
      holds_steps |=
          labels::take_steps_note(meanings.emplace_back(name, attributes_from(all)).second);
    const auto stored =
        is_a<Handle>(in) ? std::optional(from_python<Handle>(in).array) : std::nullopt;
    return call(kWrites, [=, known = self, memory = stored ? Memory() : Memory(in, false)] {
      // Its attributes may have changed, and must stay so. If it has been renamed, the catalog
      // checks what the handle knows.
      const library::Record& held = known.record;
      const std::optional<library::Record> named = library::find_record(held.name);
      const labels::Labelled now = named ? labels::labelled(*named) : labels::Labelled(known);
      if (now.record.id != held.id || now.record.layout != held.layout)
        throw Conflict("\"" + held.name +
                       "\" has been extended or replaced since it was opened, so nothing was "
                       "appended. Open it again");
      check_additions(now, more, meanings);
      const auto fill = [&](const dynamic::Array& longer, Index first) {
        if (reads) reads->set->guard_open_step();
        dynamic::Region box = dynamic::whole(extents);
        box.first.front() = first;
        stored ? dynamic::copy_into(longer, box.first, *stored)
               : write_box(longer, box, memory.bytes());
        stop_if_abandoned();
      };
      files::Warnings warnings;
      const auto revise = [&](labels::Field& field) { merge_meanings(field, meanings, warnings); };
      Handle longer = labels::extend(now, extents.at(0), more, fill, revise, holds_steps);
      const std::pair descriptions(catalog::fingerprint_of(now.record),
                                   catalog::fingerprint_of(longer.record));
      return std::tuple(std::move(longer), warnings.texts(), descriptions);
    });
  });
  type.def("fill", [](const Handle& self, Shape first, Shape extents, const Object& in) {
    run_writing(self, [=, array = self.array, value = copy_of<std::byte>(in)] {
      dynamic::fill(array, {first, extents}, value);
    });
  });
  type.def("scatter", [](const Handle& self, const Object& places, const Object& in) {
    run_writing(self,
                [wanted = copy_of<Index>(places), array = self.array,
                 values = copy_of<std::byte>(in)] { dynamic::scatter(array, wanted, values); });
  });
}

template <labels::Axes kAxes>
Object field_of(const Handle& self) {
  const labels::Field field = labels::load(self, kAxes);
  const Object labels = Object::owning(PyDict_New());
  for (const auto& [name, label] : field.labels) {
    labels.set_item(to_python(name),
                    to_python(std::tuple(label.variable.dimensions, label.variable.extents,
                                         bytes_of(label), dict_of(label.variable.attributes))));
  }
  return to_python(std::tuple(dict_of(field.variable.attributes), labels,
                              dict_of(field.file_attributes), field.variable.dimensions,
                              field.variable.extents));
}

std::set<std::string> placing_labels(const Handle& self) {
  const labels::Field field = labels::load(self);
  std::set<std::string> names;
  for (const auto& [name, label] : field.labels) {
    const bool is_single = label.variable.extents.empty() && !files::is_mapping(field, name);
    if (is_single || files::says_where(field, name)) names.insert(name);
  }
  return names;
}

void check_digest(const Handle& self, const std::string& name,
                  const std::vector<std::string>& dimensions, const Shape& extents,
                  const Object& values, const std::string& units) {
  labels::Field given;
  labels::Label& label = given.labels[name];
  if (values.is_list()) {
    label.text = from_python<labels::Strings>(values);
  } else {
    label.values = values_from(values);
  }
  label.variable = {name, label.values.type, dimensions, extents, {{"units", units}}};
  if (std::cmp_not_equal(label.text ? label.text->size() : label.values.size(),
                         dynamic::count_of(extents)))
    throw std::invalid_argument("the values do not fit their extents");
  const labels::Field field = labels::load(self);
  try {
    files::require_same_digests(field, given);
  } catch (const Error& error) {
    throw std::invalid_argument(
        fmt::format("the array and the new values do not match: {}", error.what()));
  }
}

void define_handle(const Scope& module) {
  const Scope type = module.add_class<Handle>("tarn._native.Handle");
  type.property("name", [](const Handle& self) { return self.record.name; })
      .property("id", [](const Handle& self) { return number(self.record.id); })
      .property("is_tag", [](const Handle& self) { return self.record.standing.is_tag; })
      .property("is_mask",
                [](const Handle& self) {
                  const auto mark = self.record.attributes.find("dtype");
                  return mark != self.record.attributes.end() && mark->second == "bool";
                })
      .property("type", [](const Handle& self) { return name_of(self.array.type()); })
      .property("shape", [](const Handle& self) { return self.array.extents(); })
      .property("growing_shape",
                [](const Handle& self) {
                  const auto& layout = self.record.layout;
                  const bool grows = layout.can_grow() && layout.block[kMaxRank - layout.rank] == 1;
                  return grows ? self.description().extents : Shape();
                })
      .property("block", [](const Handle& self) { return self.array.block(); })
      .property("dimensions",
                [](const Handle& self) { return labels::dimensions_of(self.description()); })
      .def("field", field_of<labels::Axes::kOfArray>)
      .def("unstacked_field", field_of<labels::Axes::kOfVariable>)
      .def("check_digest", check_digest)
      .def("placing_labels", placing_labels);
  define_elements(type);
  define_reads(type);
  define_writes(type);
}

void note_name(const ReadSet::All& sets, const std::string& name,
               const std::optional<library::Record>& record) {
  for (const auto& set : sets) set->note_name(name, record);
}

// A program may go on from the error that there is no such array.
Handle open_noting(const std::string& name) {
  return call(kReads, [name, sets = catalog_readers()] {
    if (!sets.empty()) note_name(sets, name, library::find_record(name));
    Handle opened = labels::open(name);
    note_name(sets, name, opened.record);
    return opened;
  });
}

std::vector<Description> list_noting(const std::string& prefix) {
  return call(kReads, [prefix, sets = catalog_readers()] {
    std::vector<Description> arrays = list(prefix);
    std::vector<std::string> names;
    std::ranges::transform(arrays, std::back_inserter(names), &Description::name);
    for (const auto& set : sets) set->note_listing(prefix, names);
    return arrays;
  });
}

void define_names(const Scope& module) {
  module.def("create", [](const std::string& name, const std::string& type, const Shape& extents,
                          Attributes attributes, Distribution distribution, const Shape& block,
                          const std::optional<Handle>& like) {
    allow_change();
    if (like) {
      Attributes models = like->record.attributes;
      models.erase("dtype");  // With it, xarray would take the new array's numbers for booleans.
      attributes.merge(models);
    }
    const auto make = [=, element = type_named(type)](const Attributes& all) {
      return library::create(name, element, dynamic::domain_of(extents, distribution, block), all);
    };
    return call(kWrites, [=, model = like] {
      return labels::create(attributes, model ? &*model : nullptr, make);
    });
  });
  module.def("open", open_noting);
  module.def("linger_for_abandoned", linger_for_abandoned);
  module.def("reopen", [](const std::string& name, Index least_length) {
    return call(kReads, [=] { return labels::reopen(name, least_length); });
  });
  module.def("note_length", [](const Handle& array) {
    const ReadSet::All sets = catalog_readers();
    if (sets.empty()) return;
    run(kReads, [sets, held = array.record] {
      const std::optional<std::string> name = library::name_now(held.id);
      if (!name || catalog::is_pending(*name)) return;
      library::Record expected = held;
      if (const auto now = library::find_record(*name)) expected.attributes = now->attributes;
      note_name(sets, *name, expected);
    });
  });
  module.def("name_of", [](std::uint64_t id) {
    return call(kReads, [=] { return library::name_now(ArrayId{id}); });
  });
  module.def("exists", [](const std::string& name) {
    return call(kReads, [name, sets = catalog_readers()] {
      const std::optional<library::Record> record = library::find_record(name);
      note_name(sets, name, record);
      return record.has_value();
    });
  });
  module.def("names", [](const std::string& prefix) {
    std::vector<std::string> names;
    for (const Description& array : list_noting(prefix))
      if (!labels::is_stored_field(array.name)) names.push_back(array.name);
    return names;
  });
  module.def("remove", [](const std::string& name, bool now) {
    allow_change();
    return call(kWrites, [=] {
      return labels::remove_with_field(name, now ? tarn::remove_now : tarn::remove);
    });
  });
  module.def("selected", [](const std::string& prefix) {
    const catalog::Selection selection(prefix);
    std::vector<std::string> names;
    if (!selection.is_prefix()) return names;
    for (const Description& array : list_noting(std::string(selection.stem())))
      if (selection.includes(array.name, array.is_tag)) names.push_back(array.name);
    return names;
  });
  module.def("deleted", [](const std::string& prefix) {
    std::vector<std::string> names;
    for (const Description& array : call(kReads, [=] { return list_deleted(prefix); }))
      names.push_back(array.name);
    return names;
  });
  module.def("copy", [](const std::string& from, const std::string& to) {
    allow_change();
    run(kWrites, [=] { tarn::copy(from, to); });
  });
  module.def("create_tag", [](const std::string& from, const std::string& tag) {
    allow_change();
    run(kWrites, [=] { create_tag(from, tag); });
  });
  module.def("undelete", [](const std::string& name, const std::optional<std::string>& to) {
    allow_change();
    run(kWrites, [=] { undelete(name, to); });
  });
  module.def("rename", [](const std::string& from, const std::string& to) {
    allow_change();
    run(kWrites, [=] { rename(from, to); });
  });
  module.def("forget_job", [](const std::string& job) {
    allow_change();
    return call(kWrites, [=] { return forget_job(job); });
  });
  module.def("accept_job", [](const std::string& job) {
    allow_change();
    return call(kWrites, [=] { return accept_job(job); });
  });
  module.def("remove_intermediate", [](const std::string& name) {
    allow_change();
    return call(kWrites, [=] { return labels::remove_with_field(name, remove_intermediate); });
  });
  module.def("settle",
             [](const CallName& id) { return call(kWrites, [=] { return settle(id); }); });
}

std::vector<double> convert_times(std::vector<double> times, const std::string& units,
                                  const std::string& wanted, const std::string& calendar) {
  const std::string named = files::calendar_of({{"calendar", calendar}});
  const files::TimeUnits from(units, named);
  const files::TimeUnits to(wanted, named);
  for (double& time : times) time = static_cast<double>(from.convert(time, to));
  return times;
}

void define_module(const Scope& module) {
  module.value("version", TARN_VERSION);
  module.add_enum<Distribution>("Distribution", {{"block", Distribution::block},
                                                 {"block_cyclic", Distribution::block_cyclic},
                                                 {"cyclic", Distribution::cyclic}});
  module.add_enum<dynamic::Reduction>("Reduction", {{"sum", dynamic::Reduction::kSum},
                                                    {"mean", dynamic::Reduction::kMean},
                                                    {"min", dynamic::Reduction::kMin},
                                                    {"max", dynamic::Reduction::kMax},
                                                    {"count", dynamic::Reduction::kCount}});
  module.value("digest_prefix", files::kDigestPrefix);
  module.def("convert_times", convert_times);
  module.def("checksum", [](const Object& values) {
    const Memory memory(values, false);
    return XXH3_64bits(memory.bytes().data(), memory.bytes().size());
  });
  module.def("available_memory", os::available_memory);
  define_transactions(module);
  define_handle(module);
  define_names(module);
  define_expressions(module);
  define_graphs(module);
}

}  // namespace
}  // namespace tarn::python

// NOLINTNEXTLINE(readability-identifier-naming,bugprone-reserved-identifier): Python chooses it.
PyMODINIT_FUNC PyInit__native() {
  using namespace tarn::python;
  static PyModuleDef definition{PyModuleDef_HEAD_INIT, "tarn._native", nullptr, -1};
  return guarded([] {
    Object module = Object::owning(PyModule_Create(&definition));
    define_module(Scope(module));
    return module;
  });
}
