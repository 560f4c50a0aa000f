// What a caller has seen of the catalog, in a form that an edit can be made to depend on.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/status.hpp"
#include "store/catalog/records.hpp"

namespace tarn::catalog {

using Fingerprint = std::uint64_t;
// Of a name that no array has which the user may read.
inline constexpr Fingerprint kNoArray = 0;

// Of its ID, length and attributes.
Fingerprint fingerprint_of(const ArrayInfo& array);
// Of the names in a listing, but for hidden ones.
Fingerprint fingerprint_of(const std::vector<std::string>& names);

struct Premises {
  std::map<std::string, Fingerprint> names;
  std::map<std::string, Fingerprint> listings;  // By prefix.
  // That still exist. Groups go on serving an array for a moment after its removal.
  std::set<ArrayId> arrays;
  TARN_FIELDS(names, listings, arrays)
};

// The kConflict for one that no longer holds.
Status name_has_changed(const std::string& name);
Status array_is_gone();
Status listing_has_changed(const std::string& prefix);

}  // namespace tarn::catalog
