// Dates and durations that files count in different units, as xarray chooses those for each file.
#pragma once

#include "files/calendar.hpp"

namespace tarn::files {

// Whether they are those of dates, or one of the words that xarray writes for durations.
bool are_time_units(const std::string& units);

// Whether xarray would take kNotATime among its values for a missing time.
bool may_hold_not_a_time(const Variable& variable);

// Turns each kNotATime into NaN, unless float64 would round the label's other times.
void blank_missing_times(Label& label);

// The units and calendar of dates, or the units of durations.
struct TimeScale {
  std::string units;
  std::string calendar;
  TARN_FIELDS(units, calendar)

  static TimeScale of(const Field& field, const Variable& variable);
  bool operator==(const TimeScale&) const = default;

  // Whether both are of dates, or both of durations.
  bool is_like(const TimeScale& other) const;
  // The same times on a like scale. Missing ones stay as they are. Throws as TimeUnits does.
  std::vector<Number> convert(std::vector<Number> times, const TimeScale& other) const;
};

struct Times {
  TimeScale scale;
  std::vector<Number> numbers;
};

// `scale` if all these times are whole numbers on it. Otherwise the coarsest from the same origin
// on which they are, if there is one. Months and years have none, as they differ in length.
std::optional<TimeScale> whole_scale(const TimeScale& scale, const std::vector<Times>& all);

}  // namespace tarn::files
