#include "files/calendar.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <cmath>
#include <limits>
#include <regex>

#include "files/units.hpp"

namespace tarn::files {
namespace {

constexpr Number kNanosecondsPerSecond = 1e9L;
constexpr Number kNanosecondsPerDay = 86400 * kNanosecondsPerSecond;
constexpr Date kGregorianReform{1582, 10, 15};
constexpr Number kMostMonths = 1e8L;
constexpr std::array kDaysBeforeMonth = {0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334};

Number day_number(const Date& date, const std::string& calendar) {
  if (calendar == "360_day") return date.year * 360.0L + (date.month - 1) * 30 + date.day;
  const Number common = date.year * 365.0L + kDaysBeforeMonth.at(date.month - 1) + date.day;
  if (calendar == "noleap") return common;
  const Number februaries = date.year - (date.month <= 2 ? 1 : 0);  // That have ended.
  if (calendar == "all_leap") return common + februaries;
  const Number julian = common + std::floor(februaries / 4);
  if (calendar == "julian" || (calendar == "standard" && date < kGregorianReform)) return julian;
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

// UDUNITS takes a month for a twelfth of a tropical year, which no file means.
int months_in(const std::string& unit) {
  if (unit == "month" || unit == "months") return 1;
  return unit == "year" || unit == "years" || unit == "yr" ? 12 : 0;
}

Date months_after(const Date& date, int months) {
  const int total = date.year * 12 + date.month - 1 + months;
  const int month = (total % 12 + 12) % 12;
  return {(total - month) / 12, month + 1, date.day};
}

// A double can't hold 1/24 of a day. Its rounding is dropped, as it would show in finer units, or
// beside a nearer origin.
Number unrounded_nanoseconds(Number time, Number nanoseconds_per_unit) {
  const Number given = time * nanoseconds_per_unit;
  if (time == std::round(time)) return given;
  const Number whole = std::round(given / kNanosecondsPerSecond) * kNanosecondsPerSecond;
  const Number rounding = std::abs(given) * std::numeric_limits<double>::epsilon();
  return std::abs(given - whole) <= rounding ? whole : given;
}

// UDUNITS also reads "20000102T0630" and a zone without its sign.
std::string in_usual_form(std::string units) {
  static const std::array<std::pair<std::regex, const char*>, 4> kRewritings = {{
      {std::regex(R"((since +\d{4})(\d\d)(\d\d)(?!\d))"), "$1-$2-$3"},
      {std::regex(R"((-\d\d?[ t]+\d\d)(\d\d)(\d\d)(?!\d))"), "$1:$2:$3"},
      {std::regex(R"((-\d\d?[ t]+\d\d)(\d\d)(?!\d))"), "$1:$2"},
      {std::regex(R"((:[\d.]+ +)(\d))"), "$1+$2"},
  }};
  for (const auto& [form, usual] : kRewritings) units = std::regex_replace(units, form, usual);
  return units;
}

// The parts are the unit, year, month, day, hour, minute, second, and the zone's sign, hours and
// minutes. Dates in other orders, such as 31-01-2020 and 31-01-20, can be cut into those too.
bool has_one_reading(const std::smatch& parts) {
  const auto number = [&](int k) { return parts[k].matched ? std::stoi(parts[k]) : 0; };
  const bool is_first_day = number(2) <= 1 && number(3) == 1 && number(4) == 1;
  const bool may_end_in_year =
      parts.length(2) <= 2 && parts.length(4) == 2 && number(2) > 0 && !is_first_day;
  const bool may_hold_month = number(2) > 9999 && !parts[3].matched;
  const bool zone_may_be_date = parts[8].matched && parts[8] == "-" && !parts[5].matched &&
                                absl::ascii_isdigit(parts[8].first[-1]);
  return !may_end_in_year && !may_hold_month && !zone_may_be_date && number(5) <= 24 &&
         number(6) < 60 && number(7) <= 60 && number(9) <= 14 && number(10) < 60;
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

bool calendars_agree(const std::string& a, const std::string& b) {
  return a == b || (std::min(a, b) == "proleptic_gregorian" && std::max(a, b) == "standard");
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

Number TimeUnits::nanoseconds_in(Number time) const {
  if (months_per_unit_ == 0) return unrounded_nanoseconds(time, nanoseconds_per_unit_);
  const Number months = time * months_per_unit_;
  const bool is_whole = std::abs(months) < kMostMonths && months == std::round(months);
  const Date date = months_after(origin_, is_whole ? static_cast<int>(months) : 0);
  if (!is_whole || !exists(date, calendar_))
    fail(R"({} {} is no certain date, as months differ in length in the calendar "{}")", time,
         text_, calendar_);
  return (day_number(date, calendar_) - day_number(origin_, calendar_)) * kNanosecondsPerDay;
}

Number TimeUnits::time_after(Number nanoseconds) const {
  if (months_per_unit_ == 0) return nanoseconds / nanoseconds_per_unit_;
  constexpr int kCycle = 4800;  // Of months, after which every calendar repeats.
  const Number days_per_month =
      (day_number(months_after(origin_, kCycle), calendar_) - day_number(origin_, calendar_)) /
      kCycle;
  const Number time =
      std::round(nanoseconds / kNanosecondsPerDay / days_per_month) / months_per_unit_;
  if (nanoseconds_in(time) != nanoseconds)
    fail(R"(a time is not a whole number of {}, and months differ in length in the calendar "{}")",
         text_, calendar_);
  return time;
}

Number TimeUnits::convert(Number time, const TimeUnits& other) const {
  if (std::isnan(time)) return time;
  if (months_per_unit_ != 0 && other.months_per_unit_ != 0 && origin_.day == other.origin_.day &&
      origin_nanoseconds_ == other.origin_nanoseconds_ && calendar_ == other.calendar_) {
    const int shift =
        (origin_.year - other.origin_.year) * 12 + origin_.month - other.origin_.month;
    return (time * months_per_unit_ + shift) / other.months_per_unit_;
  }
  const auto since = [&](const Date& date, const std::string& calendar, Number nanoseconds) {
    const Number days = day_number(origin_, calendar_) - day_number(date, calendar);
    return nanoseconds_in(time) + (days * kNanosecondsPerDay + (origin_nanoseconds_ - nanoseconds));
  };
  if (calendar_ != other.calendar_ && since(kGregorianReform, calendar_, 0) < 0)
    fail(R"({} {} is before 1582-10-15, when the calendars "{}" and "{}" differ)", time, text_,
         calendar_, other.calendar_);
  return other.time_after(since(other.origin_, other.calendar_, other.origin_nanoseconds_));
}

TimeUnits::TimeUnits(const std::string& text, std::string calendar)
    : text_(text), calendar_(std::move(calendar)) {
  static const std::regex kForm(
      R"( *([a-z_]+) +since +(-?\d{1,6})(?:-(0?[1-9]|1[0-2])(?:-(\d\d?))?)?)"
      R"((?:[ t]+(\d\d?)(?::(\d\d?)(?::(\d\d?(?:\.\d*)?))?)?)?)"
      R"( *(?:z|utc|gmt)? *(?:([+-])(\d\d?)(?::?(\d\d))?)? *)");
  constexpr std::size_t kLongest = 100;
  const std::string lower =
      text.size() > kLongest ? "" : in_usual_form(absl::AsciiStrToLower(text));
  std::smatch parts;
  if (!std::regex_match(lower, parts, kForm) || !has_one_reading(parts))
    fail(R"(the time units "{}" are not of the form "days since 1850-01-01 00:00:00")", text);
  const auto part = [&](int k) { return parts[k].matched ? std::stold(parts[k]) : 0; };
  const auto ordinal = [&](int k) { return parts[k].matched ? std::stoi(parts[k]) : 1; };
  origin_ = counted_through_zero({ordinal(2), ordinal(3), ordinal(4)}, calendar_);
  if (!exists(origin_, calendar_))
    fail(R"(the time units "{}" name a day that the calendar "{}" lacks)", text, calendar_);
  const Number zone = (parts[8] == "-" ? -1 : 1) * (part(9) * 3600 + part(10) * 60);
  origin_nanoseconds_ = (part(5) * 3600 + part(6) * 60 - zone) * kNanosecondsPerSecond +
                        std::round(part(7) * kNanosecondsPerSecond);
  months_per_unit_ = months_in(parts[1]);
  counts_months_ = months_per_unit_ != 0;
  if (!counts_months_) {
    nanoseconds_per_unit_ = std::round(seconds_in(parts[1]).value_or(0) * kNanosecondsPerSecond);
    if (nanoseconds_per_unit_ < 1) fail("times in {} can't be converted", parts[1].str());
  } else if (calendar_ == "360_day") {
    nanoseconds_per_unit_ = std::exchange(months_per_unit_, 0) * 30 * kNanosecondsPerDay;
  }
}

}  // namespace tarn::files
