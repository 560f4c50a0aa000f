#include "files/given_times.hpp"

#include <algorithm>
#include <regex>
#include <set>

#include "files/agreement.hpp"
#include "files/calendar.hpp"
#include "files/time_axis.hpp"

namespace tarn::files {
namespace {

constexpr const char* kSecondsSince1970 = "seconds since 1970-01-01";

// Empty unless each line is a date, with the year first, in whole seconds.
std::optional<Label> dates_in(const Label& label) {
  static const std::regex kDate(R"(\d{4}-\d\d-\d\d([T_ ]\d\d(:\d\d(:\d\d(\.0*)?)?)?Z?)?)");
  const auto is_date = [](const std::string& line) { return std::regex_match(line, kDate); };
  if (!label.text || label.text->empty() || !std::ranges::all_of(*label.text, is_date)) return {};
  const bool has_calendar = label.variable.attributes.contains("calendar");
  const std::string calendar =
      has_calendar ? calendar_of(label.variable.attributes) : "proleptic_gregorian";
  const TimeUnits wanted(kSecondsSince1970, calendar);
  std::vector<Number> seconds;
  for (std::string line : *label.text) {
    std::ranges::replace(line, '_', ' ');
    seconds.push_back(TimeUnits("seconds since " + line, calendar).convert(0, wanted));
  }
  Label dates{label.variable, Values::of(ElementType::int64, seconds)};
  dates.variable.type = ElementType::int64;
  dates.variable.attributes["units"] = kSecondsSince1970;
  dates.variable.attributes["calendar"] = calendar;
  return dates;
}

// A forecast has several, of which one is the time that its values are for.
std::optional<std::string> single_time_of(const Field& field) {
  std::optional<std::string> best;
  int best_merit = 0;
  for (const auto& [name, label] : field.labels) {
    const TypedAttributes& attributes = label.variable.attributes;
    const auto says = [&](const char* key) { return text_of(attributes, key); };
    if (!label.variable.extents.empty() || label.text || !has_origin(says("units"))) continue;
    const int merit = says("standard_name") == "time" || says("axis") == "T" ? 4
                      : name == "valid_time"                                 ? 3
                      : name == "time"                                       ? 2
                                                                             : 1;
    if (merit > best_merit) std::tie(best, best_merit) = std::pair(name, merit);
  }
  return best;
}

void add_first_axis(Variable& variable, const std::string& dimension) {
  variable.dimensions.insert(variable.dimensions.begin(), dimension);
  variable.extents.insert(variable.extents.begin(), 1);
}

}  // namespace

bool find_times_in_other_forms(Field& field) {
  if (time_axis_of(field)) return false;
  for (auto& [name, label] : field.labels) {
    if (label.variable.extents.size() > 1) continue;
    if (std::optional<Label> dates = dates_in(label)) label = std::move(*dates);
  }
  const std::optional<std::string> time = single_time_of(field);
  if (time_axis_of(field) || !time || std::ranges::count(field.variable.dimensions, *time) > 0)
    return false;
  std::set<std::string> changing;
  for (const auto& [name, label] : field.labels) {
    const TypedAttributes& attributes = label.variable.attributes;
    const auto says = [&](const char* key) { return text_of(attributes, key); };
    if (label.variable.extents.empty() && (has_origin(says("units")) || describes_one_file(name) ||
                                           describes_one_file(says("standard_name"))))
      changing.insert({name, says("bounds"), says("climatology")});
  }
  for (auto& [name, label] : field.labels)
    if (changing.contains(name)) add_first_axis(label.variable, *time);
  add_first_axis(field.variable, *time);
  return true;
}

}  // namespace tarn::files
