// Units of measure, as UDUNITS reads them. Any thread may call these.
#pragma once

#include <optional>
#include <string>

namespace tarn::files {

// Whether they are spellings of one unit, as "m s-1" and "m/s" are.
bool are_same_units(const std::string& a, const std::string& b);

// Whether they say what they are a fraction of, as "mg/kg" does and "1e-6" does not.
bool names_its_fraction(const std::string& units);

// None unless it is a unit of time.
std::optional<double> seconds_in(const std::string& unit);

}  // namespace tarn::files
