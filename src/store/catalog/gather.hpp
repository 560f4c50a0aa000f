// Waits for several operations at once.
#pragma once

#include <functional>
#include <memory>

#include "base/status.hpp"

namespace tarn::catalog {

// Gives a function to call `count` times, at least once. The last call passes the first fault, if
// there was one, to `done`.
inline std::function<void(const Status&)> gather(std::size_t count,
                                                 std::function<void(const Status&)> done) {
  TARN_CHECK(count > 0);
  struct Progress {
    std::size_t left = 0;
    std::function<void(const Status&)> done;
    Status first_fault;
  };
  return [progress =
              std::make_shared<Progress>(Progress{count, std::move(done)})](const Status& status) {
    if (progress->first_fault.ok()) progress->first_fault = status;
    if (--progress->left == 0) progress->done(progress->first_fault);
  };
}

inline Result<Nothing> result_of(const Status& status) {
  return status.ok() ? Result<Nothing>(Nothing{}) : status;
}

}  // namespace tarn::catalog
