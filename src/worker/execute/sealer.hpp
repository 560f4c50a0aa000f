// Notes which iterations one thread finishes, and from time to time *seals* them with the writes on
// its tape, so that a later try of the loop need not run them.
//
// For that the thread starts nothing until its running iterations have ended. If it can't account
// for all that they did, as when one has printed or written in place, it seals none since the last
// time.
#pragma once

#include "history/use.hpp"
#include "worker/execute/cursor.hpp"
#include "worker/partials.hpp"

namespace tarn::worker {

class ThreadScheduler;

class Sealer {
 public:
  explicit Sealer(ThreadScheduler& thread);

  bool is_noting() const { return tape_ != nullptr && tape_->is_on(); }
  // Records' first two words. It may wait for the disk.
  void note_finished(std::span<const std::uint64_t> words);
  void note_finished(const OpenPiece& piece);
  // An iteration has used a value of that array, which no report may show: whoever read it may be
  // lost.
  void note_carried(Slot slot) {
    if (is_noting()) carried_[slot] = true;
  }
  void spoil();

  // From the scheduler. If it is due, no iteration may start until seal().
  bool is_due();
  // While it is due and some still run: true if that has taken so long that others may start.
  bool puts_off();
  // These two are for when no iteration is running. The second adds a reduction's partial results.
  void seal();
  void rest(Outcome& outcome);

 private:
  void flush_words();
  void take_partials();
  bool is_tape_cheap(double now_ns) const;
  bool is_all_on_tape(std::uint64_t printed);
  double interval_ns(double now_ns);

  ThreadScheduler& thread_;
  Launch& launch_;
  const Duration waited_before_ = history::Waiting::total;
  Tape* tape_ = nullptr;
  double began_ns_ = 0;  // Since then it has been noting, or not. Both are ages of the launch.
  double due_ns_;
  double spoilt_ns_ = 0;  // The least interval, after some that came to nothing.
  bool was_noting_ = false;
  bool is_due_ = false;
  std::uint64_t printed_ = 0;
  std::vector<std::uint64_t> words_;
  std::vector<PieceRef> pieces_;
  std::vector<bool> carried_;  // By slot.
  RunCalls::LogMark known_;
  Partials partials_;  // That it has been through.
};

}  // namespace tarn::worker
