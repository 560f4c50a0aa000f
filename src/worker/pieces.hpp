// Cuts one worker's part of a loop into pieces, and hands them to its threads.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "worker/protocol.hpp"

namespace tarn::worker {

struct Piece {
  detail::Stretch iterations;
  // The block of the loop's layout that it lies in. An ordered reduction's pieces ignore blocks.
  std::optional<BlockNumber> block;
  std::uint64_t chunk = 0;  // For an ordered reduction.
};

class Pieces {
 public:
  Pieces(const Loop& loop, bool ordered, NodeId self);

  const layout::Layout& layout() const { return layout_; }
  // Any thread may call these.
  std::optional<Piece> next();
  // About what fraction has been handed out.
  double progress() const {
    return static_cast<double>(handed_out_) / static_cast<double>(total_ + 1);
  }

 private:
  std::optional<Piece> next_chunk();
  std::optional<Piece> next_in_blocks();

  const layout::Layout layout_;
  const bool ordered_;
  Index total_ = 0;
  std::atomic<Index> handed_out_ = 0;

  std::mutex mutex_;
  Index next_chunk_ = 0;
  Index end_chunk_ = 0;
  std::vector<detail::Stretch> blocks_;  // Those still to come, last group first.
  Piece rest_;                           // Of the current block.
};

}  // namespace tarn::worker
