// Finds out whether one thread's iterations should be shipped to their data, and if so ships them.
//
// When the loop misses a block, it *probes*: it runs the next few iterations as far as their first
// miss. If those are scattered it *scouts*: it runs all its iterations that far, and makes a record
// of each.
#pragma once

#include "placement/probe.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {

class ThreadScheduler;

class Scout {
 public:
  explicit Scout(ThreadScheduler& thread);
  Scout(const Scout&) = delete;
  ~Scout() { stop_scouting(); }

  // From the scheduler. While it is active, the cursor's iterations are its to start.
  bool is_active() const { return state_ != Phase::kOff; }
  // For when the RecordRunner has no list.
  bool advance();

  // From a fiber of rows, at a read or `on` of a block that is elsewhere or on disk.
  void note_miss(const View& view, BlockNumber block, bool calls);
  // From the RecordRunner.
  void note_probed(std::uint64_t iteration, const placement::BlockRef& block);
  bool may_ship_calls() const { return shipped_share_ > 0; }
  bool ships_all_calls() const { return shipped_share_ >= 1; }
  bool ships_next_call();
  // Whether a fixed fraction of the calls is being shipped, so that the rest must fetch.
  bool leaves_calls() const { return state_ == Phase::kScouting && leaves_calls_; }

 private:
  enum class Phase : std::uint8_t { kOff, kProbing, kScouting };
  // When an array may next be probed, in iterations that the thread has started.
  struct ProbeBackoff {
    Index due = 0;
    Index interval = 0;
  };

  bool probe();
  void judge();
  bool scout();
  void back_off(Slot slot);
  void stop_scouting();
  // Lists up to `most` of the cursor's iterations, of one block. False if there are none.
  bool list(bool probes, Index most);

  ThreadScheduler& thread_;
  Launch& launch_;
  const double shipped_share_;  // Of calls, by the policy.
  const bool leaves_calls_;
  Phase state_ = Phase::kOff;
  std::vector<ProbeBackoff> backoffs_;  // By slot.
  exchange::RecordType target_;
  std::optional<BlockNumber> block_;  // Of the loop, that the last list lay in.
  Index listed_ = 0;                  // Since the state began,
  Index shipped_ = 0;                 // and how many of those left.
  Index skipped_ = 0;                 // As earlier tries have finished them.
  double calls_owed_ = 0;

  std::vector<std::uint64_t> probed_;
  std::vector<placement::BlockRef> missed_;
  double cpu_ns_ = 0;  // When the last part of the probe began.
  Index timed_ = 0;    // That part's iterations.
  double iteration_ns_ = 0;
};

}  // namespace tarn::worker
