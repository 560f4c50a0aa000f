// Arrays that exist only in one step's workspace, and loops that are dealt out beside them.
#pragma once

#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "tarn/array.hpp"
#include "tarn/detail/kernel.hpp"

namespace tarn::library {

// The cluster's groups come in so many shares, each of which is normally on one node. There
// may be more later, but never fewer.
Index share_count();
Index share_of(detail::Slot slot, const detail::Point4& index);

// Zeros, which the catalog never hears of, and whose writes are never saved. Only this thread may
// use them.
detail::AnyArray add_transient(const std::string& name, ElementType type,
                               const detail::AnyDomain& domain);

// Such an array, for as long as this lives, and for a step that begins later.
class TransientArray {
 public:
  TransientArray(ElementType type, const detail::AnyDomain& domain);
  // Of uint64. Share s has the s-th equal part.
  TransientArray(Index shares, Index blocks_in_share, Index block_words);
  TransientArray(const TransientArray&) = delete;
  ~TransientArray();

  detail::Slot slot() const { return handle_.slot; }
  const detail::AnyArray& handle() const { return handle_; }

 private:
  detail::AnyArray handle_;
};

struct BoxValues {
  detail::Slot slot = detail::kNoSlot;
  Box<kMaxRank> box;
  std::span<const std::byte> values;
};
// In the open step, with one round of messages. No two boxes may overlap.
void put_boxes(const std::vector<BoxValues>& boxes);

// A loop of `rounds` iterations for each share. Iteration k is share k % shares's.
void run_dealt(const std::string& what, const detail::Kernel& kernel, Index shares, Index rounds,
               std::vector<std::byte> packed);

// Once the flag is set, this thread's loops fail within a moment. It must outlive them.
void heed_interruption(const std::atomic<bool>& flag);

}  // namespace tarn::library
