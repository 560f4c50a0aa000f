// What one try of a loop leaves for the next on this worker, and takes over from earlier ones.
//
// A try that resumes first sends what this worker has sealed: the writes to their present homes,
// and to each iteration's origin the news that it is finished. No iteration starts until the
// caller has found all workers quiet.
#pragma once

#include <atomic>
#include <mutex>

#include "placement/finished.hpp"
#include "placement/tries.hpp"
#include "worker/launch/tape.hpp"
#include "worker/outcome.hpp"
#include "worker/protocol/parcels.hpp"

namespace tarn::worker {

class Launch;

// All the effects of some iterations, and no writes of any other.
struct SealedWork {
  std::vector<Tape::Part> parts;
  Outcome effects;  // What they have read, and done to their process. It may claim more.

  bool has_read(ArrayId array) const { return effects.read.contains(array); }
};

// A worker's, for all its workspaces.
struct SealedStore {
  std::mutex mutex;
  placement::TryLedger<SealedWork> ledger;
  struct Kept {
    Time since;
    std::size_t bytes = 0;
  };
  std::map<std::uint64_t, Kept> kept;  // By operation.

  void forget(std::uint64_t operation);
  Duration age(Time now);  // Of the oldest.
};

// Any thread may call it, except where a member says otherwise.
class Resumption {
 public:
  explicit Resumption(Launch& launch) : launch_(launch) {}

  // On the loop's thread, before any other starts.
  void begin();
  // Null if nothing is sealed, as in a stencil, a serial loop or an ordered reduction.
  const placement::LoopTry* present() const { return tapes_.empty() ? nullptr : present_; }
  bool resumes() const { return present_ != nullptr && present_->resumes; }
  bool may_write_in_place() const { return present() == nullptr || !present_->logs_all; }

  // The calling thread's, if it has one that is on.
  Tape* tape() const;
  Tape& make_tape();
  // A long step must not fill the memory and the disk with tapes.
  bool has_room() const;
  // `read` is what the launch's reports may lack.
  void seal(std::vector<Tape::Part> parts, const blocks::BlockSets& read);

  // Gives each part of what earlier tries have sealed once.
  const Tape::Part* take_part();
  // Gives the launch up, so that the next try does without them.
  void lose_parts(const Status& cause);
  // False unless they start here, and are news.
  bool note_finished(const FinishedIterations& news);

  bool is_held() const { return is_held_; }
  // On the loop's thread. The first time that all were quiet was no sweep.
  std::uint32_t count_sweeps(std::uint32_t quiet_times);
  // Only once it is no longer held.
  const placement::Finished& finished() const { return finished_; }

 private:
  Launch& launch_;
  const placement::LoopTry* present_ = nullptr;
  std::vector<std::unique_ptr<Tape>> tapes_;  // By seat.
  std::vector<Tape::Part> earlier_;
  std::atomic<std::size_t> taken_ = 0;
  std::atomic<bool> is_held_ = false;
  std::mutex mutex_;
  placement::Finished finished_;
  std::uint64_t resumed_ = 0;
};

}  // namespace tarn::worker
