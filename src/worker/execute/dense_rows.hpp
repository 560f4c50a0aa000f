// Runs as much of a thread's rows as it can in the kernel's dense version, and learns from each
// time that it is left which iterations to give to the general one.
#pragma once

#include <array>
#include <limits>
#include <optional>

#include "worker/execute/cursor.hpp"

namespace tarn::worker {

class Reads;

class DenseRows {
 public:
  using RunRow = decltype(detail::Kernel::run_dense_row);

  DenseRows(Launch& launch, Reads& reads);

  // Whether the next `count` iterations go to the general version without more ado.
  bool skips(Index count) const { return count < kShortestRow || count <= pause_; }
  // The general version has run these to the end. So a pause lasts while its reads still miss.
  void note_general(Index count) { pause_ = std::max<Index>(pause_ - count, 0); }
  // On a fiber. Moves the cursor past what it runs of the cursor's row, and returns how many of the
  // next iterations the general version must run.
  Index run(Cursor& cursor);
  // For a body that has failed. The general version then meets the failure, at its true index.
  void give_up();

  // Whether the body has an interior, and Context::index is near an end of a row.
  bool is_at_end_in(const Piece& piece) const;
  // After a read of another home's block: true unless it has looked over this piece's, or can't.
  bool will_look_for_halo(const Piece& piece);
  void report(Traffic& traffic);

  // As their namesakes in detail::dense.
  [[noreturn]] void leave_row(Index at, Slot slot, Index distance);
  [[noreturn]] void leave_row_for_terms(Index at, Slot slot);
  void examine(const void* return_address);

 private:
  static constexpr Index kShortestRow = 8;
  static constexpr int kAttemptsForOneTimed = 61;
  static constexpr Index kFirstLongestPause = 32;
  static constexpr Index kForEver = std::numeric_limits<Index>::max();

  struct Exit {
    Index at = 0;
    Slot slot = detail::kNoSlot;
    Index distance = 0;
    bool lacks_terms = false;
  };
  // The iterations that are running.
  struct Attempt {
    const BlockTargets* targets = nullptr;
    Point4 first{};
    Index count = 0;
  };

  void choose_version();
  std::optional<Index> run_interior(Cursor& cursor);
  void look_for_halo(const Piece& piece);
  bool attempt(Index count, std::byte* results);
  void begin_attempt(const Cursor& cursor, Index count);
  void end_attempt(Cursor& cursor, Index done, bool has_left);
  bool open_terms(BlockTargets& targets, Slot slot);
  void pause();
  Index cut_for(const Exit& exit, Index first, Index count);

  Launch& launch_;
  Reads& reads_;
  std::array<void*, 5> jump_{};  // For __builtin_setjmp.
  RunRow run_row_ = nullptr;
  detail::interior::Run run_interior_ = nullptr;
  Index interior_first_ = 0;  // Of the latest row that had one.
  std::optional<BlockNumber> looked_over_;
  Index in_interiors_ = 0;  // These two are not yet reported.
  Duration spent_{};
  int until_timed_ = kAttemptsForOneTimed;
  Time timed_from_{};
  bool has_interior_ = false;
  bool is_look_due_ = false;
  bool examined_ = false;
  Attempt attempt_;
  Exit exit_;
  Index pause_ = 0;  // Iterations until the next try.
  Index next_pause_ = 1;
  // Pauses start from 1 again after one of this length, which then doubles. If they only grew, each
  // could end at the start of a row, where a read that wraps misses.
  Index longest_pause_ = kFirstLongestPause;
  // How far bodies read along the row, and so into other blocks from the ends of this one's.
  Index before_ = 0;
  Index after_ = 0;
};

}  // namespace tarn::worker
