#include "files/time_scales.hpp"

#include <absl/strings/ascii.h>

#include "files/encoding.hpp"

namespace tarn::files {
namespace {

constexpr std::array<std::string_view, 7> kDurationUnits = {
    "days", "hours", "minutes", "seconds", "milliseconds", "microseconds", "nanoseconds"};

// Durations convert as do dates that have one origin.
TimeUnits as_dates(const TimeScale& scale) {
  return {has_origin(scale.units) ? scale.units : scale.units + " since 2000-01-01",
          scale.calendar};
}

}  // namespace

bool are_time_units(const std::string& units) {
  return has_origin(units) || std::ranges::count(kDurationUnits, units) > 0;
}

bool may_hold_not_a_time(const Variable& variable) {
  return variable.type == ElementType::int64 &&
         are_time_units(labels::text_of(variable.attributes, "units"));
}

void blank_missing_times(Label& label) {
  std::vector<Number> times = label.values.numbers();
  if (std::ranges::count(times, kNotATime) == 0 || !std::ranges::all_of(times, can_hold<double>))
    return;
  std::ranges::replace(times, Number{kNotATime}, Number{NAN});
  label.values = Values::of(ElementType::float64, times);
  label.variable.type = ElementType::float64;
}

TimeScale TimeScale::of(const Field& field, const Variable& variable) {
  auto [units, calendar] = units_and_calendar(field, variable);
  return {std::move(units), std::move(calendar)};
}

bool TimeScale::is_like(const TimeScale& other) const {
  return are_time_units(units) && are_time_units(other.units) &&
         has_origin(units) == has_origin(other.units);
}

std::vector<Number> TimeScale::convert(std::vector<Number> times, const TimeScale& other) const {
  if (*this == other) return times;
  const TimeUnits from = as_dates(*this);
  const TimeUnits to = as_dates(other);
  for (Number& time : times)
    if (time != kNotATime) time = from.convert(time, to);
  return times;
}

std::optional<TimeScale> whole_scale(const TimeScale& scale, const std::vector<Times>& all) {
  const auto is_whole = [](Number time) {
    return std::isnan(time) || can_hold<std::int64_t>(time);
  };
  const auto holds_all = [&](const TimeScale& tried) {
    return std::ranges::all_of(all, [&](const Times& times) {
      return std::ranges::all_of(times.scale.convert(times.numbers, tried), is_whole);
    });
  };
  if (holds_all(scale)) return scale;
  if (as_dates(scale).counts_months()) return std::nullopt;
  // A fraction's last digits can be whole nanoseconds by chance.
  const bool are_whole = std::ranges::all_of(
      all, [&](const Times& times) { return std::ranges::all_of(times.numbers, is_whole); });
  const std::size_t origin = absl::AsciiStrToLower(scale.units).find(" since ");
  for (const std::string_view unit : kDurationUnits) {
    if (unit == "nanoseconds" && !are_whole) break;
    TimeScale finer = scale;
    finer.units.replace(0, origin, unit);
    if (holds_all(finer)) return finer;
  }
  return std::nullopt;
}

}  // namespace tarn::files
