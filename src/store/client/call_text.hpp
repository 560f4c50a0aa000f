// Call IDs as users see and supply them. client.hpp declares the functions that callers need.
#pragma once

#include <optional>
#include <string>

#include "base/ids.hpp"
#include "base/status.hpp"

namespace tarn::store {

// The inverse of text_of(). Empty for any other text.
std::optional<CallId> parse_call(const std::string& text);

// kInvalid or kLimit unless a caller may give a transaction this name.
Status check_call_name(const std::string& name);

}  // namespace tarn::store
