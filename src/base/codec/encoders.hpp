// Encoders that are not in use, for blocks whose shapes come in no order. Each is given the shape
// that it had last, so that it need not fit every block afresh.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <utility>

#include "base/codec/codec.hpp"

namespace tarn::codec {

// One thread may use it at a time.
class Encoders {
 public:
  std::shared_ptr<Encoder> take(const BlockShape& shape) {
    const auto found = std::ranges::find(idle_, shape, &Idle::first);
    if (found == idle_.end()) return std::make_shared<Encoder>();
    std::shared_ptr<Encoder> encoder = std::move(found->second);
    idle_.erase(found);
    return encoder;
  }

  void give_back(const BlockShape& shape, std::shared_ptr<Encoder> encoder) {
    idle_.emplace_front(shape, std::move(encoder));
    if (idle_.size() > kMostIdle) idle_.pop_back();
  }

 private:
  using Idle = std::pair<BlockShape, std::shared_ptr<Encoder>>;
  static constexpr std::size_t kMostIdle = 64;

  std::deque<Idle> idle_;  // The last to be used comes first.
};

}  // namespace tarn::codec
