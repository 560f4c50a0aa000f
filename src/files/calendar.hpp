// The time units and calendars of the CF conventions.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files {

// One name for each calendar that has several, such as "noleap" for "365_day".
std::string calendar_of(const TypedAttributes& attributes);

// Units such as "days since 1850-01-01 12:00".
class TimeUnits {
 public:
  // Throws for units that are malformed, or have no fixed length, as months don't.
  TimeUnits(const std::string& text, const std::string& calendar);

  // The same instant in other units.
  Number convert(Number time, const TimeUnits& other) const {
    return (time * seconds_per_unit_ + (origin_ - other.origin_)) / other.seconds_per_unit_;
  }

 private:
  Number seconds_per_unit_ = 1;
  Number origin_ = 0;  // In seconds, from a day that depends only on the calendar.
};

}  // namespace tarn::files
