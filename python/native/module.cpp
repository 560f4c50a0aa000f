// tarn._native, which _native.pyi describes. Values cross as plain buffers, so the module does not
// depend on NumPy's version.

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <xxhash.h>

#include "base/os/process.hpp"
#include "caller/dynamic/loops.hpp"
#include "files/additions.hpp"
#include "files/agreement.hpp"
#include "files/calendar.hpp"
#include "files/digest.hpp"
#include "files/labels/reopening.hpp"
#include "files/labels/stored.hpp"
#include "native/bulk.hpp"
#include "native/calls.hpp"
#include "native/expressions.hpp"
#include "native/graphs.hpp"
#include "native/handle.hpp"

namespace tarn::python {
namespace {

namespace py = pybind11;
using dynamic::Shape;
using enum Effect;

// Files hold text in any encoding.
py::str text_of(const std::string& bytes) {
  return py::bytes(bytes).attr("decode")("utf-8", "replace");
}

py::tuple tuple_of(const labels::Values& values) {
  return py::make_tuple(
      name_of(values.type),
      py::bytes(reinterpret_cast<const char*>(values.bytes.data()), values.bytes.size()));
}

// Text comes as NumPy's strings of one length.
py::tuple tuple_of(const labels::Label& label) {
  if (!label.text) return tuple_of(label.values);
  py::list lines;
  for (const std::string& line : *label.text) lines.append(text_of(line));
  const py::object array = py::module_::import("numpy").attr("array")(lines, "U");
  return py::make_tuple(array.attr("dtype").attr("str"), array.attr("tobytes")());
}

py::object object_of(const labels::Attribute& attribute) {
  if (const auto* values = std::get_if<labels::Values>(&attribute)) return tuple_of(*values);
  if (const auto* strings = std::get_if<labels::Strings>(&attribute)) {
    py::list lines;
    for (const std::string& line : *strings) lines.append(text_of(line));
    return lines;
  }
  py::object text = text_of(labels::text_of(attribute));
  if (std::holds_alternative<std::string>(attribute)) return text;
  return py::module_::import("json").attr("loads")(text);
}

py::dict dict_of(const labels::TypedAttributes& attributes) {
  py::dict result;
  for (const auto& [name, value] : attributes) {
    result[text_of(name)] = object_of(value);
  }
  return result;
}

// Calls `operation(element, values)`, which may change the values.
template <class Operation>
auto element_method(Effect effect, Operation operation) {
  return [=](const Handle& handle, const Shape& index, const py::buffer& values) {
    run(effect, [=, array = handle.array, memory = Memory(values, true)] {
      array.visit([&]<class T>(const Array<T, kMaxRank>& typed) {
        if (memory.bytes().size() != 2 * sizeof(T)) throw Error("an element takes two values");
        operation(typed[dynamic::widened(index, 0)], reinterpret_cast<T*>(memory.bytes().data()));
      });
    });
  };
}

void define_elements(py::class_<Handle>& type) {
  // NOLINTBEGIN(bugprone-move-forwarding-reference): an element is always an rvalue.
  type.def("read",
           element_method(kReads, [](auto&& at, auto* values) { *values = std::move(at); }));
  type.def("write",
           element_method(kWrites, [](auto&& at, auto* values) { std::move(at) = *values; }));
  type.def("fetch_add", element_method(kWrites, [](auto&& at, auto* values) {
             *values = std::move(at).fetch_add(*values);
           }));
  type.def("compare_exchange", element_method(kWrites, [](auto&& at, auto* values) {
             std::move(at).compare_exchange(values[0], values[1]);
           }));
  // NOLINTEND(bugprone-move-forwarding-reference)
}

void define_reads(py::class_<Handle>& type) {
  type.def("read_box", [](const Handle& self, Shape first, Shape extents, const py::buffer& out) {
    run(kReads, [=, array = self.array, memory = Memory(out, true)] {
      array.get({first, extents}, memory.bytes());
    });
  });
  type.def("read_outer", [](const Handle& self, const py::list& axes, const py::buffer& out) {
    std::vector<Shape> indices;
    for (const py::handle axis : axes) indices.push_back(copy_of<Index>(axis.cast<py::buffer>()));
    run(kReads, [indices = std::move(indices), array = self.array, memory = Memory(out, true)] {
      read_outer(array, indices, memory.bytes());
    });
  });
  type.def("gather", [](const Handle& self, const py::buffer& places, const py::buffer& out) {
    run(kReads, [wanted = copy_of<Index>(places), array = self.array, memory = Memory(out, true)] {
      dynamic::gather(array, wanted, memory.bytes());
    });
  });
  type.def("result_type", [](const Handle& self, dynamic::Reduction reduction) {
    return name_of(dynamic::result_type(reduction, self.array.type()));
  });
  type.def("reduce", [](const Handle& self, dynamic::Reduction reduction,
                        const std::vector<int>& axes, const py::buffer& out) {
    run(kReads, [=, array = self.array, memory = Memory(out, true)] {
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

void define_writes(py::class_<Handle>& type) {
  type.def("write_box", [](const Handle& self, Shape first, Shape extents, const py::buffer& in) {
    run(kWrites, [=, array = self.array, memory = Memory(in, false)] {
      write_box(array, {first, extents}, memory.bytes());
    });
  });
  type.def("append", [](const Handle& self, const Shape& extents, const py::buffer& in,
                        const NewElements& given,
                        const std::vector<std::pair<std::string, py::dict>>& described) {
    const labels::NewElements more = exactly(given);
    Meanings meanings;
    for (const auto& [name, all] : described) meanings.emplace_back(name, attributes_from(all));
    return call(kWrites, [=, known = self, memory = Memory(in, false)] {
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
        dynamic::Region box = dynamic::whole(extents);
        box.first.front() = first;
        write_box(longer, box, memory.bytes());
        stop_if_abandoned();
      };
      return labels::extend(now, extents.at(0), more, fill);
    });
  });
  type.def("fill", [](const Handle& self, Shape first, Shape extents, const py::buffer& in) {
    run(kWrites, [=, array = self.array, value = copy_of<std::byte>(in)] {
      dynamic::fill(array, {first, extents}, value);
    });
  });
  type.def("scatter", [](const Handle& self, const py::buffer& places, const py::buffer& in) {
    run(kWrites, [wanted = copy_of<Index>(places), array = self.array,
                  values = copy_of<std::byte>(in)] { dynamic::scatter(array, wanted, values); });
  });
}

py::tuple field_of(const Handle& self, bool is_unstacked) {
  const labels::Field field =
      labels::load(self, is_unstacked ? labels::Axes::kOfVariable : labels::Axes::kOfArray);
  py::dict labels;
  for (const auto& [name, label] : field.labels) {
    labels[text_of(name)] = py::make_tuple(label.variable.dimensions, label.variable.extents,
                                           tuple_of(label), dict_of(label.variable.attributes));
  }
  return py::make_tuple(dict_of(field.variable.attributes), labels, dict_of(field.file_attributes),
                        field.variable.dimensions, field.variable.extents);
}

std::set<std::string> placing_labels(const Handle& self) {
  const labels::Field field = labels::load(self);
  std::set<std::string> names;
  for (const auto& [name, label] : field.labels)
    if (files::says_where(field, name)) names.insert(name);
  return names;
}

void check_digest(const Handle& self, const std::string& name,
                  const std::vector<std::string>& dimensions, const Shape& extents,
                  const py::object& values, const std::string& units) {
  labels::Field given;
  labels::Label& label = given.labels[name];
  if (py::isinstance<py::list>(values)) {
    label.text = values.cast<labels::Strings>();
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

void define_handle(py::module_& module) {
  py::class_<Handle> type(module, "Handle");
  type.def_property_readonly("name", [](const Handle& self) { return self.record.name; })
      .def_property_readonly("id", [](const Handle& self) { return number(self.record.id); })
      .def_property_readonly("type", [](const Handle& self) { return name_of(self.array.type()); })
      .def_property_readonly("shape", [](const Handle& self) { return self.array.extents(); })
      .def_property_readonly("block", [](const Handle& self) { return self.array.block(); })
      .def_property_readonly(
          "dimensions",
          [](const Handle& self) { return labels::dimensions_of(self.description()); })
      .def("field", field_of, py::arg("is_unstacked") = false)
      .def("check_digest", check_digest)
      .def("placing_labels", placing_labels);
  define_elements(type);
  define_reads(type);
  define_writes(type);
}

void define_names(py::module_& module) {
  module.def("create", [](const std::string& name, const std::string& type, const Shape& extents,
                          Attributes attributes, Distribution distribution, const Shape& block,
                          const Handle* like) {
    if (like != nullptr) {
      Attributes models = like->record.attributes;
      models.erase("dtype");  // With it, xarray would take the new array's numbers for booleans.
      attributes.merge(models);
    }
    const auto make = [=, element = type_named(type)](const Attributes& all) {
      return library::create(name, element, dynamic::domain_of(extents, distribution, block), all);
    };
    return call(kWrites, [=, model = like != nullptr ? std::optional(*like) : std::nullopt] {
      return labels::create(attributes, model ? &*model : nullptr, make);
    });
  });
  module.def("open", [](const std::string& name) {
    return call(kReads, [=] { return labels::open(name); });
  });
  module.def("reopen", [](const std::string& name, Index least_length) {
    return call(kReads, [=] { return labels::reopen(name, least_length); });
  });
  module.def("name_of", [](std::uint64_t id) {
    return call(kReads, [=] { return library::name_now(ArrayId{id}); });
  });
  module.def("exists", [](const std::string& name) {
    return call(kReads, [=] { return labels::find(name).has_value(); });
  });
  module.def("names", [](const std::string& prefix) {
    std::vector<std::string> names;
    for (const Description& array : call(kReads, [=] { return list(prefix); }))
      if (!labels::is_stored_field(array.name)) names.push_back(array.name);
    return names;
  });
  module.def("remove", [](const std::string& name) {
    return call(kWrites, [=] { return labels::remove_with_field(name); });
  });
  module.def("rename", [](const std::string& from, const std::string& to) {
    run(kWrites, [=] { rename(from, to); });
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

void translate(std::exception_ptr thrown) {
  const auto raise = [](const char* type, const auto&... arguments) {
    const py::object error = py::module_::import("tarn._errors").attr(type)(text_of(arguments)...);
    PyErr_SetObject(error.get_type().ptr(), error.ptr());
  };
  try {
    std::rethrow_exception(std::move(thrown));
  } catch (const OutcomeUnknown& error) {
    raise("OutcomeUnknown", error.what(), error.id());
  } catch (const Conflict& error) {
    raise("Conflict", error.what());
  } catch (const Error& error) {
    raise("Error", error.what());
  }
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.attr("version") = TARN_VERSION;
  py::register_local_exception_translator(translate);
  py::enum_<Distribution>(module, "Distribution")
      .value("block", Distribution::block)
      .value("block_cyclic", Distribution::block_cyclic)
      .value("cyclic", Distribution::cyclic);
  py::enum_<dynamic::Reduction>(module, "Reduction")
      .value("sum", dynamic::Reduction::kSum)
      .value("mean", dynamic::Reduction::kMean)
      .value("min", dynamic::Reduction::kMin)
      .value("max", dynamic::Reduction::kMax)
      .value("count", dynamic::Reduction::kCount);
  module.attr("digest_prefix") = files::kDigestPrefix;
  module.def("convert_times", convert_times);
  module.def("checksum", [](const py::buffer& values) {
    const Memory memory(values, false);
    return XXH3_64bits(memory.bytes().data(), memory.bytes().size());
  });
  module.def("available_memory", os::available_memory);
  define_handle(module);
  define_names(module);
  define_expressions(module);
  define_graphs(module);
}

}  // namespace tarn::python
