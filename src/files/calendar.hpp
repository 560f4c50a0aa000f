// The time units and calendars of the CF conventions.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files {

// One name for each calendar that has several, such as "noleap" for "365_day".
std::string calendar_of(const TypedAttributes& attributes);

// Whether units have the form "... since ...".
bool has_origin(const std::string& units);

// Of one of the field's variables. Bounds that state no units have those of their coordinate.
std::pair<std::string, std::string> units_and_calendar(const Field& field,
                                                       const Variable& variable);

// Units such as "days since 1850-01-01 12:00".
class TimeUnits {
 public:
  // Throws for units that are malformed, or have no fixed length, as months don't.
  TimeUnits(const std::string& text, const std::string& calendar);

  // The same instant in other units. Whole numbers are exact, up to 2^64 nanoseconds.
  Number convert(Number time, const TimeUnits& other) const;

 private:
  Number nanoseconds_per_unit_ = 1;
  Number origin_seconds_ = 0;  // From a day that depends only on the calendar.
  Number origin_nanoseconds_ = 0;
};

}  // namespace tarn::files
