// How a file says that named steps have written an array. No ledger comes with it, so no named step
// may write its import until the owner says so.
#pragma once

#include "files/labels/variable.hpp"

namespace tarn::labels {

inline constexpr const char* kStepsKey = "_TarnNamedSteps";

inline void add_steps_note(TypedAttributes& attributes) { attributes[kStepsKey] = "yes"; }

// Whether there was one, or one of release 0.5.0's.
inline bool take_steps_note(TypedAttributes& attributes) {
  const auto is_note = [](const auto& one) {
    return one.first == kStepsKey || one.first.starts_with("_NC_tarn_steps_");
  };
  return std::erase_if(attributes, is_note) > 0;
}

}  // namespace tarn::labels
