#include "files/units.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <udunits2.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <memory>
#include <mutex>
#include <regex>

#include "files/dataset.hpp"

namespace tarn::files {
namespace {

using Unit = std::unique_ptr<ut_unit, decltype(&ut_free)>;

std::mutex mutex;  // UDUNITS is not thread-safe.

// Null if it is not a unit.
Unit parse(const std::string& text) {
  static const ut_system* const system = [] {
    ut_set_error_message_handler(ut_ignore);
    return ut_read_xml(nullptr);
  }();
  if (system == nullptr) fail("UDUNITS cannot read its table of units. Check UDUNITS2_XML_PATH");
  return {ut_parse(system, std::string(absl::StripAsciiWhitespace(text)).c_str(), UT_UTF8),
          ut_free};
}

// How many of `b` make one `a`, if they measure the same thing from the same zero.
std::optional<double> ratio_of(const std::string& a, const std::string& b) {
  const std::lock_guard lock(mutex);
  const Unit from = parse(a);
  const Unit to = parse(b);
  if (!from || !to) return std::nullopt;
  const std::unique_ptr<cv_converter, decltype(&cv_free)> converter(
      ut_get_converter(from.get(), to.get()), cv_free);
  if (!converter || cv_convert_double(converter.get(), 0) != 0) return std::nullopt;
  return cv_convert_double(converter.get(), 1);
}

std::vector<std::string> words_in(const std::string& units) {
  return absl::StrSplit(units, absl::ByAnyChar(" ./*^-+()0123456789"), absl::SkipEmpty());
}

// What a ratio such as "mg kg-1" has both above and below the line.
struct Cancelled {
  std::string unit;
  bool is_repeated = false;  // As in "kg kg-1", which is spelt so only to tell it from "1".
};

Cancelled cancelled_in(const std::string& units) {
  const std::vector<std::string> words = words_in(units);
  for (auto word = words.begin(); word != words.end(); ++word) {
    if (word->starts_with("pp") && word->ends_with('v')) return {"mol"};
    for (auto earlier = words.begin(); earlier != word; ++earlier)
      if (*earlier == *word || ratio_of(*earlier, *word)) return {*word, *earlier == *word};
  }
  return {};
}

// Their power of the radian, as in "rad-1". A steradian is "rad2".
std::string angle_in(const std::string& units) {
  static const std::regex kAngle(R"(rad-?\d*)");
  const std::lock_guard lock(mutex);
  std::array<char, 256> definition{};
  ut_format(parse(units).get(), definition.data(), definition.size() - 1, UT_DEFINITION);
  std::cmatch angle;
  return std::regex_search(definition.data(), angle, kAngle) ? angle.str() : "";
}

// The first letter of the direction that "degrees_north" and its like have, or nothing.
std::string direction_in(const std::string& units) {
  static const std::regex kDirection("degrees?_?([netw])");
  const std::string lower = absl::AsciiStrToLower(units);
  std::smatch parts;
  return std::regex_search(lower, parts, kDirection) ? parts.str(1) : "";
}

bool differ_in_direction(const std::string& a, const std::string& b) {
  const std::string x = direction_in(a);
  const std::string y = direction_in(b);
  return !x.empty() && !y.empty() && x != y;
}

// UDUNITS takes a fraction by mass and one by volume both for 1, and so it does an angle.
bool are_of_one_kind(const std::string& a, const std::string& b) {
  if (angle_in(a) != angle_in(b) || differ_in_direction(a, b)) return false;
  const Cancelled x = cancelled_in(a);
  const Cancelled y = cancelled_in(b);
  if (x.unit.empty() || y.unit.empty()) return !x.is_repeated && !y.is_repeated;
  return ratio_of(x.unit, y.unit).has_value();
}

// As "psu" and "PSU" do. Case tells apart the units that UDUNITS knows, and "mgC" from "MgC".
bool differ_only_in_case(const std::string& a, const std::string& b) {
  const auto are_one_word = [](const std::string& x, const std::string& y) {
    if (x == y) return true;
    const auto has_lower_case = [](const std::string& word) {
      return std::ranges::any_of(word, [](unsigned char one) { return absl::ascii_islower(one); });
    };
    const bool may_be_prefixes = x[0] != y[0] && absl::StrContains("mMpPyYzZ", x[0]) &&
                                 has_lower_case(x) && has_lower_case(y);
    const std::lock_guard lock(mutex);
    return !may_be_prefixes && !parse(x) && !parse(y);
  };
  return absl::EqualsIgnoreCase(a, b) && std::ranges::equal(words_in(a), words_in(b), are_one_word);
}

}  // namespace

bool are_same_units(const std::string& a, const std::string& b) {
  if (a == b || differ_only_in_case(a, b)) return true;
  if (a.empty() || b.empty() || !are_of_one_kind(a, b)) return false;
  const std::optional<double> ratio = ratio_of(a, b);
  return ratio && std::abs(*ratio - 1) < 1e-14;
}

bool names_its_fraction(const std::string& units) { return !cancelled_in(units).unit.empty(); }

std::optional<double> seconds_in(const std::string& unit) { return ratio_of(unit, "s"); }

}  // namespace tarn::files
