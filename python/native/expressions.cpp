#include "native/expressions.hpp"

#include "caller/dynamic/copy.hpp"
#include "caller/dynamic/expressions/compute.hpp"
#include "caller/dynamic/expressions/long_reductions.hpp"
#include "caller/dynamic/expressions/operations.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/step_names.hpp"
#include "files/labels/new_array.hpp"
#include "native/bulk.hpp"
#include "native/handle.hpp"

namespace tarn::python {
namespace {

using dynamic::Shape;

std::vector<dynamic::Expression> expressions_of(const std::vector<Formula>& formulas) {
  std::vector<dynamic::Expression> expressions;
  std::ranges::transform(formulas, std::back_inserter(expressions), &Formula::expression);
  return expressions;
}

Formula made_from(const std::vector<Formula>& inputs, dynamic::Expression expression) {
  return {std::move(expression), std::make_shared<Sources>(sources_of(inputs))};
}

// Whether some of its elements may come from an array of the program's alone. Smaller ones that
// only go into arithmetic with the cluster's, as weights do, don't count.
bool holds_values(const Formula& formula) {
  using Kind = dynamic::Node::Kind;
  const Index count = dynamic::count_of(formula.expression->extents);
  std::set<dynamic::Expression> stored;  // The nodes that have an array beneath them.
  std::set<dynamic::Expression> held;    // Those that have only the program's values.
  std::set<dynamic::Expression> whole;   // Those that have such values, and don't repeat them.
  for (const dynamic::Expression& node : dynamic::nodes_of(formula.expression)) {
    const auto has_input_in = [&](const std::set<dynamic::Expression>& nodes, int first = 0) {
      return std::any_of(node->inputs.begin() + first, node->inputs.end(),
                         [&](const auto& input) { return nodes.contains(input); });
    };
    const bool is_choice =
        node->kind == Kind::kOperation && dynamic::operation_names()[node->operation] == "where";
    if ((is_choice || node->kind == Kind::kJoin) && has_input_in(held, is_choice ? 1 : 0))
      return true;
    if (node->values.size() > 1 && std::ssize(node->values) >= count) return true;
    if (node->kind == Kind::kOperation && has_input_in(stored) && has_input_in(whole)) return true;
    const auto is_as_large = [&](const dynamic::Expression& input) {
      return whole.contains(input) &&
             dynamic::count_of(input->extents) >= dynamic::count_of(node->extents);
    };
    if (node->values.size() > 1 || std::ranges::any_of(node->inputs, is_as_large))
      whole.insert(node);
    if (node->kind == Kind::kArray || has_input_in(stored)) {
      stored.insert(node);
    } else if (node->values.size() > 1 || has_input_in(held)) {
      held.insert(node);
    }
  }
  return held.contains(formula.expression);
}

// An offset, strides, and then nothing, a table, or a divisor and a modulus.
using AxisMap = std::tuple<Index, Shape, Object>;

dynamic::AxisMap axis_map_of(const AxisMap& given) {
  const auto& [offset, strides, rest] = given;
  dynamic::AxisMap map{offset, strides};
  if (rest.is_tuple()) {
    std::tie(map.divisor, map.modulus) = from_python<std::pair<Index, Index>>(rest);
  } else if (!rest.is_none()) {
    map.table = copy_of<Index>(rest);
  }
  return map;
}

using Names = std::vector<std::string>;
using Labels = std::map<std::string, std::tuple<Names, Shape, Object, GivenAttributes>>;
// A name, values, a shape, dimensions, attributes, labels, and the file's attributes. Values that
// have over four axes come stacked.
using NewArray =
    std::tuple<std::string, Formula, Shape, Names, GivenAttributes, Labels, GivenAttributes>;

struct Draft {
  std::string name;
  labels::Field field;
  std::optional<std::size_t> result;            // Which of the formulas has its values,
  std::map<std::string, std::size_t> computed;  // and those of each label that is computed.
  std::set<ArrayId> continued;                  // Arrays of its own name that its formula reads.
  bool grows = false;
};

// Adds to `formulas`.
Draft draft_of(const NewArray& given, bool is_filled, std::vector<Formula>& formulas) {
  const auto& [name, formula, shape, dimensions, attributes, all_labels, file_attributes] = given;
  Draft draft{name,
              {{name.substr(name.rfind('/') + 1), formula.expression->type, dimensions, shape,
                attributes_from(attributes)},
               {},
               attributes_from(file_attributes)}};
  for (const Sources::Handle& operand : formula.sources->arrays)
    if (operand.name == name) draft.continued.insert(operand.id);
  if (!is_filled) {
    draft.result = formulas.size();
    formulas.push_back(formula);
  }
  for (const auto& [label_name, parts] : all_labels) {
    const auto& [axes, extents, values, own] = parts;
    labels::Label& label = draft.field.labels[label_name];
    if (values.is_list()) {
      label.text = from_python<labels::Strings>(values);
    } else if (is_a<Formula>(values)) {
      draft.computed[label_name] = formulas.size();
      formulas.push_back(from_python<Formula>(values));
      label.values =
          labels::Values::zeros(formulas.back().expression->type, dynamic::count_of(extents));
    } else {
      label.values = values_from(values);
    }
    label.variable = {label_name, label.values.type, axes, extents, attributes_from(own)};
  }
  return draft;
}

// Its blocks are one index deep, whichever ones suited its formula.
void hand_over_growing(const dynamic::Results& results, std::size_t which, const std::string& name,
                       const Attributes& attributes) {
  const dynamic::Array& values = results.array(which);
  if (values.block().front() == 1 && values.distribution() == Distribution::block)
    return results.hand_over(which, name, attributes);
  const Shape extents = values.extents();
  dynamic::copy_into(dynamic::Array::create(name, values.type(), extents, attributes,
                                            Distribution::block, dynamic::growing_block(extents)),
                     Shape(extents.size()), values);
}

// It sees another user's private array too, which otherwise counts as absent.
void refuse_anothers_name(const std::string& name) {
  const auto& connection = library::program("tarn.save").connection;
  const std::string& user = connection->user();
  if (user.empty()) return;
  const auto record = connection->ask<library::Record>(
      [&](store::Client& store, auto done) { store.open(name, std::move(done)); });
  if (record.ok() ? record->owner == user : record.code() != Code::kDenied) return;
  throw Error(fmt::format(
      "nothing was saved as \"{}\": {}. Choose another name, such as one under \"{}/\"", name,
      record.ok() ? "it belongs to " + catalog::name_of_user(record->owner)
                  : record.status().message,
      user));
}

// New arrays that others can't see yet.
class Unpublished {
 public:
  // False if the step is to be skipped.
  bool begin_step(const std::string& name) {
    return call(Effect::kReads, [held = held(), name] {
      const std::lock_guard lock(held->mutex);
      const auto step =
          library::begin_named(library::program("tarn.step"), name, library::Language::kPython);
      if (step) held->step = *step;
      return step.has_value();
    });
  }

  // Gives handles that only describe the old arrays, but for any whose labels can't be trusted.
  std::vector<Handle> replace(const Names& names, const SharedReadSet& reads) {
    return call(Effect::kWrites, [held = held(), names, reads] {
      const std::lock_guard lock(held->mutex);
      std::vector<Handle> handles;
      for (const library::Record& record : held->arrays.replace(names, *reads.set)) {
        if (!record.doubt.exists()) handles.push_back({labels::labelled(record)});
      }
      return handles;
    });
  }

  // Zeros, for the caller to fill. They become the values of the array that is added as `name`.
  Handle reserve(const std::string& name, const std::string& type, const Shape& extents,
                 bool grows) {
    const Shape block = grows ? dynamic::growing_block(extents) : Shape();
    reserved_.insert(name);
    return call(Effect::kWrites, [=, held = held(), element = type_named(type)] {
      const std::lock_guard lock(held->mutex);
      if (held->has_ended) refuse();
      const library::Opened made = library::preparing([&] {
        return library::create(held->reserved[name].text(), element,
                               dynamic::domain_of(extents, Distribution::block, block), {});
      });
      held->unseen.emplace_back(made.record.id);
      return Handle{{made.record}, {made.handle, element}};
    });
  }

  std::vector<Handle> add(const std::vector<NewArray>& arrays, const Names& growing) {
    std::vector<Formula> formulas;
    std::vector<Draft> drafts;
    drafts.reserve(arrays.size());
    for (const NewArray& array : arrays)
      drafts.push_back(draft_of(array, reserved_.contains(std::get<0>(array)), formulas));
    for (Draft& draft : drafts) draft.grows = std::ranges::count(growing, draft.name) > 0;
    const auto handles = std::make_shared<std::vector<Handle>>();
    auto compute = [handles, held = held(), expressions = expressions_of(formulas),
                    drafts = std::move(drafts)]() mutable {
      std::set<std::size_t> thin;
      for (const Draft& draft : drafts)
        if (draft.grows && draft.result) thin.insert(*draft.result);
      const dynamic::Results results(expressions, stop_if_abandoned, thin);
      const std::lock_guard lock(held->mutex);
      if (held->has_ended) refuse();
      for (Draft& draft : drafts) {
        for (const auto& [label, which] : draft.computed)
          results.read(which, draft.field.labels.at(label).values.bytes);
        handles->push_back(held->add(draft, results));
        held->unseen.emplace_back(handles->back().record.id);
        stop_if_abandoned();
      }
    };
    run_reading(sources_of(formulas), std::move(compute), Effect::kWrites);
    return std::move(*handles);
  }

  // Publishes them, if it is given the reads. Either way they are let go of on the call's thread,
  // since that may take time. False if they were not published.
  bool end(const std::shared_ptr<ReadSet>& reads) {
    if (!held_ && !reads) return false;
    held();
    return call(Effect::kWrites, [reads, held = std::move(held_)]() mutable {
      const std::shared_ptr<Held> ending = std::move(held);
      const std::lock_guard lock(ending->mutex);
      ending->has_ended = true;
      ending->unseen.clear();
      if (reads) ending->arrays.publish(*reads, ending->step);
      return reads != nullptr;
    });
  }

  void discard() {
    if (!held_ || !is_handling_ctrl_c()) return static_cast<void>(end(nullptr));
    run_unawaited([held = std::move(held_)] {
      const std::lock_guard lock(held->mutex);
      held->has_ended = true;
      held->unseen.clear();
      held->reserved.clear();
      held->arrays = {};
    });
  }

 private:
  struct Held {
    std::mutex mutex;  // Threads may share a step.
    bool has_ended = false;
    std::deque<Unseen> unseen;
    catalog::NamedStep step;
    labels::NewArrays arrays;
    std::map<std::string, dynamic::PendingName> reserved;

    Handle add(const Draft& draft, const dynamic::Results& results) {
      const auto make = [&](const std::string& hidden, const Attributes& stored) {
        if (draft.result && draft.grows)
          return hand_over_growing(results, *draft.result, hidden, stored);
        if (draft.result) return results.hand_over(*draft.result, hidden, stored);
        dynamic::PendingName& filled = reserved.at(draft.name);
        rename(filled.text(), hidden);
        filled.give_up();
        set_attributes(hidden, {stored.begin(), stored.end()});
      };
      step.continued.insert(draft.continued.begin(), draft.continued.end());
      return arrays.add(draft.name, draft.field, make);
    }
  };

  [[noreturn]] static void refuse() {
    throw Error("the step can save nothing more, as it has ended or one of its saves failed");
  }

  const std::shared_ptr<Held>& held() const {
    if (!held_) refuse();
    return held_;
  }

  std::shared_ptr<Held> held_ = std::make_shared<Held>();
  std::set<std::string> reserved_;
};

// The array and the box of it that hold the values in their order, if they are just that.
std::optional<std::tuple<Formula, Shape, Shape>> stored_box(const Formula& self) {
  const auto box = dynamic::box_of(*self.expression);
  if (!box) return std::nullopt;
  return std::tuple(Formula{dynamic::expression_of(box->first), self.sources}, box->second.first,
                    box->second.extents);
}

void read(const std::vector<std::pair<Formula, Object>>& wanted) {
  std::vector<Memory> memories;
  std::vector<dynamic::Reading> readings;
  readings.reserve(wanted.size());
  Sources sources;
  for (const auto& [formula, out] : wanted) {
    readings.push_back({formula.expression, memories.emplace_back(out, true).bytes()});
    sources.add(*formula.sources);
  }
  run_reading(std::move(sources),
              [readings, memories] { dynamic::compute_values(readings, stop_if_abandoned); });
}

void read_chunk(const Formula& formula, const Object& out) {
  const auto box = dynamic::box_of(*formula.expression);
  if (!box || formula.sources->arrays.size() != 1 || dynamic::count_of(box->second.extents) == 0)
    return read({{formula, out}});
  run_getting(*formula.sources, [box = *box, memory = Memory(out, true)](const Get& get) {
    read_box(box.first, get, box.second, memory.bytes());
  });
}

Formula resting_on(const Formula& self, const SharedReadSet& reads) {
  const auto sources = std::make_shared<Sources>(*self.sources);
  sources->earlier.insert(reads.set->reads());
  return {self.expression, sources};
}

Formula with_origins(const Formula& self, const std::vector<SharedOrigin>& origins) {
  const auto sources = std::make_shared<Sources>(*self.sources);
  sources->add(sources_of(origins));
  return {self.expression, sources};
}

void define_enums(const Scope& module) {
  using enum dynamic::Fold;
  using enum dynamic::Between;
  module.add_enum<dynamic::Fold>("Fold", {{"sum", kSum},
                                          {"prod", kProduct},
                                          {"mean", kMean},
                                          {"var", kVariance},
                                          {"min", kMin},
                                          {"max", kMax},
                                          {"argmin", kArgMin},
                                          {"argmax", kArgMax},
                                          {"quantile", kQuantile}});
  module.add_enum<dynamic::Between>("Between", {{"linear", kLinear},
                                                {"lower", kLower},
                                                {"higher", kHigher},
                                                {"midpoint", kMidpoint},
                                                {"nearest", kNearest},
                                                {"median", kMedian}});
  module.add_enum<dynamic::Adding>("Adding",
                                   {{"as_sum", dynamic::Adding::kAsSum},
                                    {"in_turn", dynamic::Adding::kInTurn},
                                    {"paired_terms", dynamic::Adding::kPairedTerms},
                                    {"paired_products", dynamic::Adding::kPairedProducts}});
}

}  // namespace

Sources sources_of(const std::vector<Formula>& formulas) {
  Sources all;
  for (const Formula& formula : formulas) all.add(*formula.sources);
  return all;
}

void define_expressions(const Scope& module) {
  define_enums(module);
  module.value("operations", dynamic::operation_names());
  module.value("most_ordered_terms", dynamic::kMostTerms);
  module.add_class<Formula>("tarn._native.Expression")
      .property("shape", [](const Formula& self) { return self.expression->extents; })
      .property("strides", [](const Formula& self) { return self.expression->strides; })
      .property("has_several_sources",
                [](const Formula& self) {
                  const Sources& all = *self.sources;
                  return all.arrays.size() + all.earlier.size() + all.origins.size() > 1;
                })
      .property("holds_values", holds_values)
      .def("resting_on", resting_on)
      .def("with_origins", with_origins)
      .def("stored_box", stored_box)
      .def("laid_out",
           [](const Formula& self, const Shape& strides) {
             return Formula{dynamic::laid_out(self.expression, strides), self.sources};
           })
      .def("of_array",
           [](const Handle& handle) {
             return Formula{dynamic::expression_of(handle.array),
                            std::make_shared<Sources>(sources_of(handle))};
           })
      .def("of_values",
           [](const std::string& type, const Shape& extents, const Object& values) {
             return Formula{
                 dynamic::expression_of(type_named(type), extents, copy_of<double>(values))};
           })
      .def(
          "apply",
          [](const std::string& name, const std::string& type, const std::vector<Formula>& inputs) {
            return made_from(inputs,
                             dynamic::apply(name, type_named(type), expressions_of(inputs)));
          })
      .def("join",
           [](const std::vector<Formula>& inputs, int axis) {
             return made_from(inputs, dynamic::join(expressions_of(inputs), axis));
           })
      .def("view",
           [](const Formula& self, const Shape& extents, const std::vector<AxisMap>& given) {
             std::vector<dynamic::AxisMap> maps;
             std::ranges::transform(given, std::back_inserter(maps), axis_map_of);
             return Formula{dynamic::view(self.expression, extents, std::move(maps)), self.sources};
           })
      .def("scan",
           [](const Formula& self, int axis, dynamic::Fold fold) {
             return Formula{dynamic::scan(self.expression, axis, fold), self.sources};
           })
      .def("sorted",
           [](const Formula& self, int axis, bool gives_positions) {
             return Formula{dynamic::sorted(self.expression, axis, gives_positions), self.sources};
           })
      .def("selection",
           [](const Formula& self, Index count) {
             return Formula{dynamic::selection(self.expression, count), self.sources};
           })
      .def("reduce", [](const Formula& self, const std::vector<int>& axes, dynamic::Fold fold,
                        bool skips_nan, double parameter, dynamic::Between between,
                        const std::string& type, bool is_old, dynamic::Adding adding) {
        return Formula{dynamic::reduction(self.expression, axes,
                                          {fold, skips_nan, parameter, between, is_old, adding},
                                          type_named(type)),
                       self.sources};
      });
  module.def("read", read);
  module.def("note_read", [](const Formula& values) { run_reading(*values.sources, [] {}); });
  module.def("read_chunk", read_chunk);
  module.def("refuse_anothers_name", [](const std::string& name) {
    run(Effect::kReads, [name] { refuse_anothers_name(name); });
  });
  module.add_class<Unpublished>("tarn._native.Unpublished")
      .def("__new__", [](const Object& /*type*/) { return Unpublished(); })
      .def("begin_step", &Unpublished::begin_step)
      .def("replace", &Unpublished::replace)
      .def("reserve", &Unpublished::reserve)
      .def("add", &Unpublished::add)
      .def("publish",
           [](Unpublished& self, const SharedReadSet& reads) { return self.end(reads.set); })
      .def("discard", [](Unpublished& self) { self.discard(); });
}

}  // namespace tarn::python
