// Call IDs as users see and supply them. client.hpp declares the functions that callers need.
#pragma once

#include <optional>
#include <string>

#include "base/ids.hpp"
#include "base/range_set.hpp"
#include "base/status.hpp"

namespace tarn::store {

// What the text of a call also gives if its writes are not all beside its record, so that a loss
// could part them.
struct Dispersal {
  std::uint64_t map_version = 0;  // From before it began.
  RangeSet groups;                // Those that a commit writes. Or the catalog.
};
std::string text_of(const CallId& id, const std::optional<Dispersal>& dispersal);

// The inverses of text_of(). Empty for any other text.
std::optional<CallId> parse_call(const std::string& text);
std::optional<Dispersal> dispersal_in(const std::string& text);

// kInvalid or kLimit unless a caller may give a transaction this name.
Status check_call_name(const std::string& name);

// The cause that outcome_unknown() was given.
std::string trouble_in(const Status& outcome_unknown);

}  // namespace tarn::store
