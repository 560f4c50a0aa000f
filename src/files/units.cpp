#include "files/units.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <udunits2.h>

#include <cmath>
#include <memory>
#include <mutex>
#include <set>

#include "files/dataset.hpp"

namespace tarn::files {
namespace {

using Unit = std::unique_ptr<ut_unit, decltype(&ut_free)>;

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
  static std::mutex mutex;  // UDUNITS is not thread-safe.
  const std::lock_guard lock(mutex);
  const Unit from = parse(a);
  const Unit to = parse(b);
  if (!from || !to) return std::nullopt;
  const std::unique_ptr<cv_converter, decltype(&cv_free)> converter(
      ut_get_converter(from.get(), to.get()), cv_free);
  if (!converter || cv_convert_double(converter.get(), 0) != 0) return std::nullopt;
  return cv_convert_double(converter.get(), 1);
}

// The unit that a ratio such as "kg kg-1" has both above and below the line, if any.
std::string cancelled_in(const std::string& units) {
  std::set<std::string> seen;
  for (const absl::string_view word :
       absl::StrSplit(units, absl::ByAnyChar(" ./*^-+()0123456789"), absl::SkipEmpty())) {
    if (!seen.emplace(word).second) return std::string(word);
  }
  return {};
}

}  // namespace

bool are_same_units(const std::string& a, const std::string& b) {
  if (a == b) return true;
  // UDUNITS takes both for 1, but a fraction by mass is not one by volume.
  if (a.empty() || b.empty() || cancelled_in(a) != cancelled_in(b)) return false;
  const std::optional<double> ratio = ratio_of(a, b);
  return ratio && std::abs(*ratio - 1) < 1e-14;
}

std::optional<double> seconds_in(const std::string& unit) { return ratio_of(unit, "s"); }

}  // namespace tarn::files
