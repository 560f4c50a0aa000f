#include "files/sequel.hpp"

#include <cmath>

#include "files/agreement.hpp"
#include "files/calendar.hpp"
#include "files/decoder.hpp"
#include "files/joining.hpp"
#include "files/time_axis.hpp"

namespace tarn::files {
namespace {

// The name of the label that holds them.
std::string times_to_grow_along(const Field& field) {
  const std::optional<TimeAxis> time = time_axis_of(field);
  if (!time || time->axis != 0 || field.variable.extents.size() > kMaxRank) {
    fail(
        "only a variable of up to four axes, of which the first has a time coordinate, can grow. "
        "This one has ({})",
        fmt::join(field.variable.dimensions, ", "));
  }
  return time->coordinate;
}

// Bounds may leave their units to their coordinate.
bool holds_times(const Field& field, const std::string& name, const std::string& times) {
  const auto& described = field.labels.at(times).variable.attributes;
  return has_origin(text_of(field.labels.at(name).variable.attributes, "units")) ||
         text_of(described, "bounds") == name || text_of(described, "climatology") == name;
}

// Missing values for `count` more times.
Label blank_for(const Label& label, std::size_t axis, Index count) {
  Label blank{label.variable};
  blank.variable.extents[axis] = count;
  const auto size = static_cast<std::size_t>(dynamic::count_of(blank.variable.extents));
  if (label.text) {
    blank.text.emplace(size);
  } else {
    blank.values = Values::of(ElementType::float32, std::vector<Number>(size, NAN));
  }
  return blank;
}

void check_order(const Field& array, const Field& later, const std::string& times) {
  std::vector<Number> order = in_units_of(array, later, times).numbers();
  std::vector<Number> held = array.labels.at(times).values.numbers();
  std::erase_if(held, [](Number time) { return std::isnan(time); });
  if (!held.empty()) order.insert(order.begin(), std::ranges::max(held));
  require_increasing(order, array.labels.at(times).variable);
}

}  // namespace

void check_fits_mask(const Variable& array, const Values& values) {
  if (values.type != ElementType::int8 || !is_mask(array)) return;
  for (const std::int8_t value : values.elements<std::int8_t>())
    if (value != 0 && value != 1) fail("the array is a mask, and the files hold {}", value);
}

void prepare_to_grow(Field& field) {
  // A later file may have missing times. Nanoseconds need all the digits of an integer.
  const std::string units = text_of(field.variable.attributes, "units");
  const bool is_surely_time = has_origin(units) || is_duration(field.variable);
  if (is_surely_time && may_hold_not_a_time(field.variable) && !units.starts_with("nano"))
    field.variable.type = ElementType::float64;
  const Label& times = field.labels.at(times_to_grow_along(field));
  require_increasing(times.values.numbers(), times.variable);
}

void append_to(Field& array, Field later, Warnings& warnings) {
  const std::string times = times_to_grow_along(array);
  const std::string time = array.variable.dimensions.front();
  times_to_grow_along(later);
  rename_dimension(later, std::string(later.variable.dimensions.front()), time);
  for (Field* field : {&array, &later}) make_mappings_single(*field, time);
  Agreement agreement(time);
  agreement.add("the array", {array});
  agreement.add("the files", {later});
  if (agreement.unshared().contains(times))
    fail("the files do not have the array's coordinate \"{}\"", times);

  // A join drops these, but the array has no other copy of its own.
  const Index count = later.variable.extents.front();
  for (const std::string& name : agreement.unshared()) {
    later.labels.erase(name);
    const auto own = array.labels.find(name);
    if (own == array.labels.end()) {
      warnings.add("the coordinate \"{}\" was not kept, as the array lacks it", name);
    } else if (const auto axis = axis_of(own->second.variable, time)) {
      if (holds_times(array, name, times))
        fail("the files do not have the array's coordinate \"{}\", and times can't be missing",
             name);
      warnings.add("the coordinate \"{}\" is missing at the new times, as the files don't share it",
                   name);
      later.labels[name] = blank_for(own->second, *axis, count);
    } else {
      warnings.add("the array keeps its coordinate \"{}\", which the files don't share", name);
    }
  }
  refine_times(array, {&later}, time);
  check_order(array, later, times);
  merge_attributes(array, later, /*is_array=*/true, warnings);
  for (auto& entry : array.labels) {
    Label& label = entry.second;
    if (!axis_of(label.variable, time)) continue;
    in_context(fmt::format("the coordinate \"{}\"", entry.first), [&] {
      const ElementType type = label.values.type;
      label = joined_label({&array, &later}, entry.first, time);
      if (entry.first != times) return;
      label.values = converted(std::move(label.values), type);
      label.variable.type = type;
    });
  }
  array.variable.extents.front() += count;
}

}  // namespace tarn::files
