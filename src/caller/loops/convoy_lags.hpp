// What each of a program's convoys has shown of its nodes.
#pragma once

#include <mutex>

#include "placement/lags.hpp"
#include "worker/code_address.hpp"

namespace tarn::loops {

// A convoy is known by its first loop. Any thread may call it.
class ConvoyLags {
 public:
  placement::Lags of(const worker::CodeAddress& first) {
    const std::lock_guard lock(mutex_);
    return lags_[first];
  }

  void learn(const worker::CodeAddress& first, const placement::Finishes& run) {
    const std::lock_guard lock(mutex_);
    lags_[first].learn(run);
  }

 private:
  std::mutex mutex_;
  std::map<worker::CodeAddress, placement::Lags> lags_;
};

}  // namespace tarn::loops
