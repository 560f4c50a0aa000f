// A node that has another key, cluster or version counts as down once any other has let a process
// in.
#pragma once

#include "base/status.hpp"

namespace tarn::net {

// Whether a call failed as the node would not let this process in.
inline bool is_refusal(const Status& status) {
  return status.code == Code::kDenied || status.reason == Reason::kRefusesConnection ||
         status.reason == Reason::kOtherCopy;
}

}  // namespace tarn::net
