// A node that has another key, cluster or version counts as down once any other has let a process
// in.
#pragma once

#include <string>

#include "base/status.hpp"

namespace tarn::net {

// It is then unreachable, and the reason starts with this.
inline constexpr const char* kRefuses = "it refuses the connection: ";

// Whether a call failed as the node would not let this process in.
inline bool is_refusal(const Status& status) {
  return status.code == Code::kDenied || status.message.find(kRefuses) != std::string::npos;
}

}  // namespace tarn::net
