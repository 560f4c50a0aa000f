// The refusal of a request that would have had to wait, when too many already do.
#pragma once

#include "base/status.hpp"

namespace tarn::blocks {

inline Status no_room_to_wait() {
  return {Code::kBusy, "too many requests are waiting for a lock or a commit"};
}

inline bool is_no_room_to_wait(const Status& status) {
  return status.code == Code::kBusy && status.message == no_room_to_wait().message;
}

}  // namespace tarn::blocks
