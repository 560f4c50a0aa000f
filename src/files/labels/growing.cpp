#include "files/labels/growing.hpp"

#include <cmath>
#include <limits>

#include "files/labels/stored.hpp"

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

void append_numbers(Label& label, const std::vector<Number>& numbers, bool is_the_axis) {
  const std::string& name = label.variable.name;
  for (const Number number : numbers)
    if (!can_hold(label.values.type, number))
      fail("its coordinate \"{}\" holds {}, and can't take {}", name, name_of(label.values.type),
           number);
  const std::vector<Number> before = label.values.numbers();
  const Values added = Values::of(label.values.type, numbers);
  label.values.bytes.insert(label.values.bytes.end(), added.bytes.begin(), added.bytes.end());
  const bool is_time = text_of(label.variable.attributes, "units").find(" since ") != name.npos;
  const bool must_ascend = is_the_axis && ascends(before) && (is_time || before.size() > 1);
  if (must_ascend && !ascends(label.values.numbers()))
    fail("the new values of \"{}\" are out of order, or repeat some that it has", name);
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
    label.text->insert(label.text->end(), text->begin(), text->end());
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

}  // namespace

dynamic::Array extend(const std::string& array_name, Index count, const NewElements& more,
                      const dynamic::Array::Fill& fill) {
  const Description array = describe(array_name);
  if (!array.attributes.contains(kFieldKey) && more.empty())
    return dynamic::Array::extend(array, count, fill, {}, {{kFieldKey, ""}});
  Field field = load(array, Axes::kOfVariable);
  try {
    if (field.variable.extents != array.extents) fail("its first axis stands for several");
    lengthen(field, count, more);
  } catch (const Error& error) {
    fail("cannot extend \"{}\": {}", array_name, error.what());
  }
  dynamic::Array longer;
  replace(array, field, [&](const AttributeChanges& changes, const Attributes& expected) {
    longer = dynamic::Array::extend(array, count, fill, changes, expected);
  });
  return longer;
}

}  // namespace tarn::labels
