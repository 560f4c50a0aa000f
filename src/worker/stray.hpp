// A launch that touches a group outside its snapshot is given up, to start again on a wider one.
#pragma once

#include "worker/protocol.hpp"

namespace tarn::worker {

inline constexpr std::string_view kStrayed = "a read or a write lies outside the snapshot";

inline Outcome strayed_to(GroupId group) {
  return {.status = {Code::kNotFound, std::string(kStrayed)}, .needed = group};
}

// Other workers may pass the status on without Outcome::needed.
inline bool has_strayed(const Status& status) {
  return status.code == Code::kNotFound && status.message == kStrayed;
}

}  // namespace tarn::worker
