#include "files/additions.hpp"

#include <cmath>

#include "files/calendar.hpp"
#include "files/meaning.hpp"
#include "files/time_axis.hpp"
#include "files/units.hpp"

namespace tarn::files {
namespace {

using labels::text_of;
using UnitsAndCalendar = std::pair<std::string, std::string>;

bool mean_the_same(const UnitsAndCalendar& own, const UnitsAndCalendar& given) {
  if (own == given || own.first.empty()) return true;
  if (has_origin(own.first) != has_origin(given.first)) return false;
  if (!has_origin(own.first)) return are_same_units(own.first, given.first);
  if (!calendars_agree(own.second, given.second)) return false;
  const TimeUnits from(given.first, given.second);
  const TimeUnits to(own.first, own.second);
  return from.convert(0, to) == 0 && from.convert(1, to) == 1;
}

// Each index is then an observation, and several may have one time.
bool are_places_along(const Field& field, const std::string& dimension) {
  return std::ranges::any_of(field.labels, [&](const auto& entry) {
    const Variable& variable = entry.second.variable;
    return variable.dimensions == std::vector{dimension} &&
           (entry.second.text || variable.attributes.contains("cf_role") ||
            text_of(variable.attributes, "units").starts_with("degree"));
  });
}

bool ascend(const std::vector<Number>& numbers) {
  const auto is_no_rise = [](Number a, Number b) { return !(a < b); };
  return std::ranges::adjacent_find(numbers, is_no_rise) == numbers.end();
}

// A label's numbers, and then any new ones.
std::vector<Number> lengthened(const Label& label, const labels::NewElements& more) {
  std::vector<Number> numbers = label.values.numbers();
  if (const auto found = more.find(label.variable.name); found != more.end()) {
    if (const auto* added = std::get_if<std::vector<Number>>(&found->second))
      numbers.insert(numbers.end(), added->begin(), added->end());
  }
  return numbers;
}

}  // namespace

void check_meaning(const Field& array, const std::string& name, const TypedAttributes& given) {
  if (!name.empty() && !array.labels.contains(name)) return;
  const Variable& own = name.empty() ? array.variable : array.labels.at(name).variable;
  const Variable other{.name = own.name, .attributes = given};
  const UnitsAndCalendar held = units_and_calendar(array, own);
  const UnitsAndCalendar named{
      text_of(given, "units").empty() ? held.first : text_of(given, "units"),
      given.contains("calendar") ? calendar_of(given) : held.second};
  in_context(fmt::format("the array and the new values of \"{}\" do not match", own.name), [&] {
    if (!mean_the_same(held, named)) {
      if (held.first == named.first) require_same("calendars", held.second, named.second);
      require_same("units", held.first, named.first);
    }
    require_same_meaning(own, other);
    if (!name.empty() && is_mapping(array, name) && !given.empty())
      require_same_projection(own, other);
  });
}

// labels::extend() sees to the axis's own coordinate.
void check_times(const Field& array, const labels::NewElements& more) {
  const std::optional<TimeAxis> time = time_axis_of(array);
  if (!time || time->axis != 0 || time->coordinate == time->dimension ||
      !more.contains(time->coordinate) || are_places_along(array, time->dimension))
    return;
  // The axis may count members or steps, which share a date.
  const auto own = array.labels.find(time->dimension);
  if (own != array.labels.end() && ascend(lengthened(own->second, more))) return;
  const Label& label = array.labels.at(time->coordinate);
  if (text_of(label.variable.attributes, "standard_name") == "forecast_reference_time") return;
  const std::vector<Number> held = label.values.numbers();
  if (!held.empty() && !std::isnan(held.front()) && ascend(held))
    require_increasing(lengthened(label, more), label.variable);
}

}  // namespace tarn::files
