#include "files/labels/growing.hpp"

#include <cmath>
#include <limits>

namespace tarn::labels {
namespace {

bool can_hold(ElementType type, Number number) {
  return with_element_type(type, [&]<class T>(T) {
    using Limits = std::numeric_limits<T>;
    if (is_float(type) && !std::isfinite(number)) return true;
    return number >= Limits::lowest() && number <= Limits::max() &&
           (is_float(type) || number == std::trunc(number));
  });
}

bool ascends(const std::vector<Number>& numbers) {
  const auto is_no_rise = [](Number a, Number b) { return !(a < b); };
  return std::ranges::adjacent_find(numbers, is_no_rise) == numbers.end();
}

bool has_repeats(const std::vector<Number>& numbers) {
  std::set<Number> seen;
  return std::ranges::any_of(
      numbers, [&](Number number) { return !std::isnan(number) && !seen.insert(number).second; });
}

// A fraction such as 0.1 is kept if it is written the same afterwards.
bool is_kept(ElementType type, Number number) {
  const Values held = Values::of(type, {number});
  if (std::isnan(number) || held.numbers().front() == number) return true;
  return number != std::trunc(number) &&
         text_of(held) == text_of(Values::of(ElementType::float64, {number}));
}

void append_numbers(Label& label, const std::vector<Number>& numbers, bool is_the_axis) {
  const std::string& name = label.variable.name;
  const std::vector<Number> before = label.values.numbers();
  const auto widen = [&] {
    label.variable.type = ElementType::float64;
    label.values = Values::of(label.variable.type, before);
  };
  const bool is_time = text_of(label.variable.attributes, "units").find(" since ") != name.npos;
  const auto is_missing = [](Number number) { return std::isnan(number); };
  if (is_time && !is_the_axis && !is_float(label.values.type) &&
      std::ranges::any_of(numbers, is_missing) &&
      std::ranges::all_of(before, std::bind_front(is_kept, ElementType::float64)))
    widen();
  const ElementType type = label.values.type;
  for (const Number number : numbers) {
    const bool must_be_kept = is_time || (is_the_axis && number == std::trunc(number));
    if (!can_hold(type, number) || (must_be_kept && !is_kept(type, number)))
      fail("its coordinate \"{}\" holds {}, and can't take {}", name, name_of(type), number);
  }
  // As in a join of files, other labels take a type that holds all their values.
  if (!is_the_axis && type == ElementType::float32 &&
      !std::ranges::all_of(numbers, std::bind_front(is_kept, type)))
    widen();
  const Values added = Values::of(label.values.type, numbers);
  label.values.bytes.insert(label.values.bytes.end(), added.bytes.begin(), added.bytes.end());
  if (!is_the_axis) return;
  const std::vector<Number> after = label.values.numbers();
  const bool must_ascend = ascends(before) && (is_time || before.size() > 1);
  const bool must_differ = !before.empty() && !has_repeats(before);
  if ((must_ascend && !ascends(after)) || (must_differ && has_repeats(after)))
    fail("the new values of \"{}\" are out of order, or repeat some that it has", name);
}

void append_text(Label& label, const Strings& lines, bool is_the_axis) {
  Strings& all = label.text.value();
  const auto are_distinct = [&] { return std::set(all.begin(), all.end()).size() == all.size(); };
  const bool must_differ = is_the_axis && !all.empty() && are_distinct();
  all.insert(all.end(), lines.begin(), lines.end());
  if (must_differ && !are_distinct())
    fail("the new values of \"{}\" repeat some that it has", label.variable.name);
}

void add_length(Variable& variable, Index count) {
  variable.extents.front() += count;
  variable.attributes.erase("actual_range");  // It was true of the earlier values.
}

void append(Label& label, const std::string& axis, Index count, const NewElements& more) {
  Variable& variable = label.variable;
  if (variable.dimensions.front() != axis)
    fail(R"(its coordinate "{}" has "{}" as a later axis, so it can't grow)", variable.name, axis);
  const auto given = more.find(variable.name);
  if (given == more.end()) fail("its coordinate \"{}\" needs new values too", variable.name);
  Shape added = variable.extents;
  added.front() = count;
  const Index size = std::visit([](const auto& all) { return std::ssize(all); }, given->second);
  if (size != dynamic::count_of(added))
    fail("its coordinate \"{}\" needs {} new values, but was given {}", variable.name,
         dynamic::count_of(added), size);
  const auto* text = std::get_if<Strings>(&given->second);
  if (size > 0 && (text != nullptr) != label.text.has_value())
    fail("its coordinate \"{}\" holds {}", variable.name, label.text ? "text" : "numbers");
  if (size > 0 && text != nullptr) {
    append_text(label, *text, variable.name == axis);
  } else if (size > 0) {
    append_numbers(label, std::get<0>(given->second), variable.name == axis);
  }
  add_length(variable, count);
}

void lengthen(Field& field, Index count, const NewElements& more) {
  const std::string axis = field.variable.dimensions.front();
  const auto grows = [&](const Label& label) {
    return std::ranges::count(label.variable.dimensions, axis) > 0;
  };
  for (const auto& [name, elements] : more)
    if (!field.labels.contains(name) || !grows(field.labels.at(name)))
      fail(R"(it has no coordinate "{}" along "{}")", name, axis);
  for (auto& [name, label] : field.labels)
    if (grows(label)) append(label, axis, count, more);
  add_length(field.variable, count);
}

// A label that is longer than the array along this axis came with another array's attributes. It
// says nothing of this one, and must not come to fit it.
void drop_models_labels(View& view) {
  const Variable& own = view.field.variable;
  std::erase_if(view.hidden, [&](const auto& entry) {
    const Variable& label = entry.second.variable;
    const auto axis = std::ranges::find(label.dimensions, own.dimensions.front());
    return axis != label.dimensions.end() &&
           label.extents[axis - label.dimensions.begin()] > own.extents.front();
  });
}

// The new elements were meant to follow those that the array had, in the same units.
bool has_same_axis(const Field& before, const Field& after) {
  const auto is_kept = [&](const auto& entry) {
    const Label& label = entry.second;
    const Variable& variable = label.variable;
    if (std::ranges::count(variable.dimensions, before.variable.dimensions.front()) == 0)
      return true;
    const auto now = after.labels.find(entry.first);
    const auto is_same = [&](const char* key) {
      return text_of(variable.attributes, key) == text_of(now->second.variable.attributes, key);
    };
    return now != after.labels.end() && now->second.variable.dimensions == variable.dimensions &&
           now->second.text == label.text && now->second.values.type == label.values.type &&
           now->second.values.bytes == label.values.bytes && is_same("units") &&
           is_same("calendar");
  };
  return before.variable.dimensions == after.variable.dimensions &&
         std::ranges::all_of(before.labels, is_kept);
}

Opened commit(const library::Record& record, Index count, const Fill& fill,
              const library::Relabelling& relabelling, const library::Redo& redo = {}) {
  const auto typed_fill = [&](const detail::AnyArray& longer, Index first) {
    fill({longer, record.type}, first);
  };
  library::Opened longer = library::extend(record, count, typed_fill, relabelling, redo);
  return {{std::move(longer.record), nullptr}, {longer.handle, record.type}};
}

}  // namespace

Opened extend(const Labelled& array, Index count, const NewElements& more, const Fill& fill,
              const std::function<void(Field&)>& revise, bool holds_steps) {
  if (!array.record.attributes.contains(kFieldKey) && more.empty())
    return commit(array.record, count, fill,
                  {.expected = {{kFieldKey, ""}}, .has_foreign_steps = holds_steps});
  const auto change = [&](Field& field) {
    try {
      lengthen(field, count, more);
      if (revise) revise(field);
    } catch (const Error& error) {
      fail("cannot extend \"{}\": {}", array.record.name, error.what());
    }
  };
  return extend_as(array, count, change, fill, holds_steps);
}

Opened extend_as(const Labelled& array, Index count, const std::function<void(Field&)>& lengthen,
                 const Fill& fill, bool holds_steps) {
  library::check_extension(array.record, count);
  const auto change = [&](View& view) {
    if (view.field.variable.extents != array.description().extents)
      fail("cannot extend \"{}\": its first axis stands for several", array.record.name);
    drop_models_labels(view);
    lengthen(view.field);
  };
  std::optional<Revision> revision(std::in_place, array, change);
  const auto redo = [&](const library::Record& edited) {
    const Labelled now = labelled(edited);
    const auto change_again = [&](View& view) {
      try {
        if (!has_same_axis(load(array, Axes::kOfVariable), view.field))
          fail("its dimensions, or a coordinate along its first axis, are no longer the same");
        change(view);
      } catch (const Error& error) {
        throw Conflict(
            fmt::format("another program edited \"{}\" meanwhile, so it was not extended: {}",
                        array.record.name, error.what()));
      }
    };
    return revision.emplace(now, change_again).relabelling();
  };
  Opened longer;
  try {
    library::Relabelling relabelling = revision->relabelling();
    relabelling.has_foreign_steps = holds_steps;
    longer = commit(array.record, count, fill, relabelling, redo);
  } catch (const OutcomeUnknown&) {
    if (revision) revision->packed().keep();
    throw;
  }
  revision->packed().keep();
  longer.packed = revision->packed().bytes();
  return longer;
}

}  // namespace tarn::labels
