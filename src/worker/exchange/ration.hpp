// A bound on some memory that can't leave. A loop may exceed its own part while the worker's other
// loops leave theirs unused, as one of a convoy often has most of the records.
#pragma once

#include <atomic>

#include "worker/workspace/pager.hpp"

namespace tarn::exchange {

// There is one bound for each `Use`. Any thread may call it.
template <class Use>
class Ration {
 public:
  Ration(const workspace::Pager& pager, std::size_t own_bytes) : pager_(pager), most_(own_bytes) {}
  Ration(const Ration&) = delete;
  ~Ration() { give_back(own_); }

  void take(std::size_t bytes) { own_ += bytes, all += bytes; }
  void give_back(std::size_t bytes) { own_ -= bytes, all -= bytes; }
  // Whether it has used that part of what it may.
  bool has_used(std::size_t part = 1) const {
    return own_ > most_ / part && all > std::min(pager_.allowance() / kShare, kMostBytes) / part;
  }

 private:
  static constexpr std::size_t kShare = 8;
  static constexpr std::size_t kMostBytes = std::size_t{1} << 30;
  static inline std::atomic<std::size_t> all = 0;

  const workspace::Pager& pager_;
  const std::size_t most_;
  std::atomic<std::size_t> own_ = 0;
};

}  // namespace tarn::exchange
