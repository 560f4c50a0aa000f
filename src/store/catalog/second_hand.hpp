// A copy, or an undeleted array, holds the writes of steps whose names belonged to another array.
#pragma once

#include "base/status.hpp"

namespace tarn::catalog {

// Such an array has this as its first former name. No array can really have had it.
inline constexpr const char* kSecondHandMark = ".pending/second-hand";

inline Status saved_in_original() {
  return {Code::kInvalid,
          "it was saved before, in an array that has since been removed and undeleted, replaced by "
          "a copy, or restored after a loss was accepted. So it can neither be skipped nor run "
          "again, and has written nothing. Leave it out, or give it a new name"};
}

}  // namespace tarn::catalog
