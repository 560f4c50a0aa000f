#include "files/calendar.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <cmath>
#include <regex>

namespace tarn::files {
namespace {

constexpr Number kSecondsPerDay = 86400;
constexpr Number kNanosecondsPerSecond = 1e9L;
constexpr std::array kDaysBeforeMonth = {0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334};

struct Date {
  int year = 0;
  int month = 1;
  int day = 1;
  auto operator<=>(const Date&) const = default;
};

Number day_number(const Date& date, const std::string& calendar) {
  if (calendar == "360_day") return date.year * 360.0L + (date.month - 1) * 30 + date.day;
  const Number common = date.year * 365.0L + kDaysBeforeMonth.at(date.month - 1) + date.day;
  if (calendar == "noleap") return common;
  const Number februaries = date.year - (date.month <= 2 ? 1 : 0);  // That have ended.
  if (calendar == "all_leap") return common + februaries;
  const Number julian = common + std::floor(februaries / 4);
  if (calendar == "julian" || (calendar == "standard" && date < Date{1582, 10, 15})) return julian;
  // The two calendars give the same dates in the third century, two dropped leap days from year 0.
  if (calendar == "standard" || calendar == "proleptic_gregorian")
    return julian - std::floor(februaries / 100) + std::floor(februaries / 400) + 2;
  fail("times in the calendar \"{}\" can't be converted", calendar);
}

// The historical calendars have no year 0, so their year -1 is the one before year 1.
Date counted_through_zero(Date date, const std::string& calendar) {
  if (date.year < 0 && (calendar == "standard" || calendar == "julian")) ++date.year;
  return date;
}

bool exists(const Date& date, const std::string& calendar) {
  if (calendar == "standard" && date.year == 1582 && date.month == 10)
    return (date.day >= 1 && date.day <= 4) || (date.day >= 15 && date.day <= 31);
  const Date next_month{date.year + date.month / 12, date.month % 12 + 1};
  return date.day >= 1 && day_number(date, calendar) < day_number(next_month, calendar);
}

Number seconds_in(std::string unit) {
  static const std::map<std::string, Number> kUnits = {{"nanosecond", 1e-9L},
                                                       {"microsecond", 1e-6L},
                                                       {"millisecond", 1e-3L},
                                                       {"second", 1},
                                                       {"sec", 1},
                                                       {"s", 1},
                                                       {"minute", 60},
                                                       {"min", 60},
                                                       {"hour", 3600},
                                                       {"hr", 3600},
                                                       {"h", 3600},
                                                       {"day", kSecondsPerDay},
                                                       {"d", kSecondsPerDay}};
  const bool is_plural = unit.size() > 2 && unit.ends_with('s');
  const auto found = kUnits.find(is_plural ? unit.substr(0, unit.size() - 1) : unit);
  if (found == kUnits.end()) fail("times in {} can't be converted", unit);
  return found->second;
}

}  // namespace

std::string calendar_of(const TypedAttributes& attributes) {
  std::string name =
      absl::AsciiStrToLower(absl::StripAsciiWhitespace(labels::text_of(attributes, "calendar")));
  // A calendar of the file's own (CF 4.4) is known by its definition.
  if (attributes.contains("month_lengths")) {
    for (const char* key : {"month_lengths", "leap_year", "leap_month"})
      name += fmt::format(" {}={}", key, labels::text_of(attributes, key));
  }
  if (name.empty() || name == "gregorian") return "standard";
  if (name == "365_day") return "noleap";
  return name == "366_day" ? "all_leap" : name;
}

bool has_origin(const std::string& units) {
  return absl::StrContains(absl::AsciiStrToLower(units), " since ");
}

std::pair<std::string, std::string> units_and_calendar(const Field& field,
                                                       const Variable& variable) {
  const TypedAttributes* parent = &variable.attributes;
  for (const auto& [name, other] : field.labels) {
    if (labels::text_of(other.variable.attributes, "bounds") == variable.name ||
        labels::text_of(other.variable.attributes, "climatology") == variable.name)
      parent = &other.variable.attributes;
  }
  const TypedAttributes& with_units =
      variable.attributes.contains("units") ? variable.attributes : *parent;
  return {labels::text_of(with_units, "units"), calendar_of(*parent)};
}

Number TimeUnits::convert(Number time, const TimeUnits& other) const {
  const Number shift = (origin_seconds_ - other.origin_seconds_) * kNanosecondsPerSecond +
                       (origin_nanoseconds_ - other.origin_nanoseconds_);
  return (time * nanoseconds_per_unit_ + shift) / other.nanoseconds_per_unit_;
}

TimeUnits::TimeUnits(const std::string& text, const std::string& calendar) {
  static const std::regex kForm(R"( *([a-z]+) +since +(-?\d{1,6})-(0?[1-9]|1[0-2])-(\d\d?))"
                                R"((?:[ t]+(\d\d?)(?::(\d\d?)(?::(\d\d?(?:\.\d*)?))?)?)?)"
                                R"( *(?:z|utc|gmt|([+-])(\d\d?)(?::?(\d\d))?)? *)");
  constexpr std::size_t kLongest = 100;
  const std::string lower = absl::AsciiStrToLower(text);
  std::smatch parts;
  if (lower.size() > kLongest || !std::regex_match(lower, parts, kForm))
    fail(R"(the time units "{}" are not of the form "days since 1850-01-01 00:00:00")", text);
  const auto part = [&](int k) { return parts[k].matched ? std::stold(parts[k]) : 0; };
  const Date date = counted_through_zero(
      {std::stoi(parts[2]), std::stoi(parts[3]), std::stoi(parts[4])}, calendar);
  if (!exists(date, calendar))
    fail(R"(the time units "{}" name a day that the calendar "{}" lacks)", text, calendar);
  const Number zone = (parts[8] == "-" ? -1 : 1) * (part(9) * 3600 + part(10) * 60);
  nanoseconds_per_unit_ = std::round(seconds_in(parts[1]) * kNanosecondsPerSecond);
  origin_seconds_ =
      day_number(date, calendar) * kSecondsPerDay + part(5) * 3600 + part(6) * 60 - zone;
  origin_nanoseconds_ = std::round(part(7) * kNanosecondsPerSecond);
}

}  // namespace tarn::files
