// A launch that touches a group outside its snapshot is given up, to start again on a wider one.
#pragma once

#include "worker/outcome.hpp"

namespace tarn::worker {

// Other workers may pass the status on without Outcome::needed.
inline Outcome strayed_to(GroupId group) {
  return {
      .status = {Code::kNotFound, "a read or a write lies outside the snapshot", Reason::kStrayed},
      .needed = group};
}

}  // namespace tarn::worker
