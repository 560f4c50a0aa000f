// Cuts one worker's part of a loop into pieces, and hands them to its threads.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "placement/home_table.hpp"
#include "worker/protocol/parcels.hpp"

namespace tarn::worker {

// The most in a piece, so that threads end together, until pieces have proved quick.
inline constexpr Index kPieceIterations = 2048;
// The most in any. A reduction's values still stay in cache.
inline constexpr Index kLargestPiece = 16384;

struct Piece {
  detail::Stretch iterations;
  // The block of the loop's layout that it lies in. Chunks ignore blocks.
  std::optional<BlockNumber> block;
  std::uint64_t chunk = 0;  // For an ordered reduction.

  PieceRef ref() const { return {block.value_or(chunk), iterations.begin, iterations.count}; }
};

class Pieces {
 public:
  // Pieces follow the loop's blocks, or else are row-major chunks.
  enum class Cut : std::uint8_t { kBlocks, kChunks };

  Pieces(const catalog::LayoutSpec& loop, const placement::HomeTable& starts, Cut cut, NodeId self,
         std::uint32_t threads);

  const layout::Layout& layout() const { return layout_; }
  Piece chunk(std::uint64_t number) const;
  // Any thread may call these.
  // A piece that follows its block is `scale` times the usual size, if that is not too many.
  std::optional<Piece> next(Index scale = 1);
  // The next of its own blocks' pieces, cut at the same places in each launch: after as many rows
  // as have up to `most` iterations. One may begin elsewhere, after a piece from next().
  std::optional<Piece> next_in_rows(Index most);
  static bool is_in_rows(const Piece& piece, Index most);
  // Gives up pieces of about this many iterations, for another worker to borrow.
  std::vector<PieceRef> lend(Index iterations);
  // False if the loop has no such pieces.
  bool borrow(std::span<const PieceRef> pieces);

  // For one that follows a sweep: gives up whole blocks that it has not begun, or takes another's.
  std::vector<BlockNumber> give_blocks(absl::FunctionRef<bool(BlockNumber)> is_given);
  bool take_blocks(std::span<const BlockNumber> blocks);

  // Has the next few thousand blocks spread evenly over those that are left. Chunks keep their
  // order.
  void begin_sample() { samples_left_ = kSampledBlocks; }
  bool is_sampling() const { return samples_left_ > 0; }
  bool can_sample() const { return !ordered_ && !follows_sweep_; }

  // Before any is handed out: none is until begin_sweep(), and then blocks come in rising order.
  // Chunks ignore this.
  void await_sweep() { awaits_sweep_ = follows_sweep_ = !ordered_; }
  bool begin_sweep() { return awaits_sweep_.exchange(false); }  // Whether it was awaited.
  bool awaits_sweep() const { return awaits_sweep_; }
  bool follows_sweep() const { return follows_sweep_; }
  BlockNumber place() const { return place_; }           // The latest block.
  std::vector<BlockNumber> upcoming(std::size_t count);  // Those that follow it, in order.

  // These count the padding of blocks that are still to come.
  Index started() const { return handed_out_ - lent_; }
  Index left() const { return total_ - handed_out_; }
  double progress() const {
    return static_cast<double>(handed_out_) / static_cast<double>(total_ + 1);
  }

 private:
  static constexpr int kSampledBlocks = 16384;

  BlockNumber next_block();
  std::optional<Piece> find(const PieceRef& ref) const;
  std::optional<Piece> next_chunk();
  std::optional<Piece> next_in_blocks(Index scale);
  bool find_rest();
  Piece cut_from_rest(Index most);

  const layout::Layout layout_;
  const bool ordered_;
  std::atomic<Index> total_ = 0;
  Index piece_iterations_ = 1;
  bool has_first_ = false;  // Of the loop's blocks.
  std::atomic<Index> handed_out_ = 0;
  std::atomic<Index> lent_ = 0;
  std::atomic<int> samples_left_ = 0;
  bool follows_sweep_ = false;
  std::atomic<bool> awaits_sweep_ = false;
  std::atomic<BlockNumber> place_ = 0;

  std::mutex mutex_;
  std::deque<Piece> borrowed_;
  Index next_chunk_ = 0;
  Index end_chunk_ = 0;
  std::deque<detail::Stretch> blocks_;  // Those still to come, last first.
  std::deque<BlockNumber> listed_;      // These come after them.
  Piece rest_;                          // Of the current block.
};

}  // namespace tarn::worker
