// How a file says that named steps have written an array. No ledger comes with it, so no named step
// may write its import until the owner says so.
#pragma once

#include "files/labels/variable.hpp"

namespace tarn::labels {

// Release 0.5.0 put a checksum after this, and its steps in the value.
inline constexpr std::string_view kStepsPrefix = "_NC_tarn_steps_";

inline void add_steps_note(TypedAttributes& attributes) {
  attributes[std::string(kStepsPrefix) + "held"] = "yes";
}

// Whether there was one.
inline bool take_steps_note(TypedAttributes& attributes) {
  const auto is_note = [](const auto& one) { return one.first.starts_with(kStepsPrefix); };
  return std::erase_if(attributes, is_note) > 0;
}

}  // namespace tarn::labels
