// The time units and calendars of the CF conventions.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files {

// One name for each calendar that has several, such as "noleap" for "365_day".
std::string calendar_of(const TypedAttributes& attributes);

// Whether they are the same, or the two that have given the same dates since 1582.
bool calendars_agree(const std::string& a, const std::string& b);

// Whether units have the form "... since ...".
bool has_origin(const std::string& units);

// Of one of the field's variables. Bounds that state no units have those of their coordinate.
std::pair<std::string, std::string> units_and_calendar(const Field& field,
                                                       const Variable& variable);

struct Date {
  int year = 0;
  int month = 1;
  int day = 1;
  auto operator<=>(const Date&) const = default;
};

// Units such as "days since 1850-01-01 12:00". Months and years are those of the calendar.
class TimeUnits {
 public:
  // Throws for units that are malformed.
  TimeUnits(const std::string& text, std::string calendar);

  // The same instant in other units, whose calendar agrees with this one. Whole numbers are exact,
  // up to 2^64 nanoseconds, and a fraction that is a whole second but for its rounding is taken for
  // that. Throws if it would take a fraction of a month that has no fixed length, or if the
  // calendars give that instant different dates.
  Number convert(Number time, const TimeUnits& other) const;

  // Whether the unit is a month or a year.
  bool counts_months() const { return counts_months_; }

 private:
  // Both count from the origin.
  Number nanoseconds_in(Number time) const;
  Number time_after(Number nanoseconds) const;

  std::string text_;
  std::string calendar_;
  Number nanoseconds_per_unit_ = 1;
  int months_per_unit_ = 0;  // If it is not 0, a unit has no fixed length.
  bool counts_months_ = false;
  Date origin_;
  Number origin_nanoseconds_ = 0;  // Into that day.
};

}  // namespace tarn::files
