// Runs as much of a thread's rows as it can in the kernel's dense version, and learns from each
// time that it is left which iterations to give to the general one.
#pragma once

#include <array>
#include <limits>

#include "worker/execute/cursor.hpp"

namespace tarn::worker {

class DenseRows {
 public:
  using RunRow = decltype(detail::Kernel::run_dense_row);

  explicit DenseRows(Launch& launch);

  // Whether the next `count` iterations go to the general version without more ado.
  bool skips(Index count) const { return count < kShortestRow || count <= pause_; }
  // The general version has run these to the end. So a pause lasts while its reads still miss.
  void note_general(Index count) { pause_ = std::max<Index>(pause_ - count, 0); }
  // On a fiber. Moves the cursor past what it runs of the cursor's row, and returns how many of the
  // next iterations the general version must run.
  Index run(Cursor& cursor);
  // For a body that has failed. The general version then meets the failure, at its true index.
  void give_up();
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
  bool attempt(Index count, std::byte* results);
  bool open_terms(BlockTargets& targets, Slot slot);
  void pause();
  Index cut_for(const Exit& exit, Index first, Index count);

  Launch& launch_;
  std::array<void*, 5> jump_{};  // For __builtin_setjmp.
  RunRow run_row_ = nullptr;
  Duration spent_{};  // That is not yet reported.
  int until_timed_ = kAttemptsForOneTimed;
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
