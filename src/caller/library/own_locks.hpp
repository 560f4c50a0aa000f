// Keeps a program's threads from waiting for one another for ever, over the locks that a serial
// loop takes unasked.
//
// Nothing shows which thread a sleeping one waits for. So the loop then goes on without some locks,
// and its save checks what it has read. If that was needless it may fail, but never be wrong.
#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <thread>

#include "caller/loops/chain.hpp"

namespace tarn::library {

// The thread that has made this, and its chain. It holds something that others may be waiting for.
class LockHolder {
 public:
  explicit LockHolder(const loops::Chain& chain);

  struct Look {
    Time at;
    double cpu_ns = 0;
    std::pair<std::uint64_t, detail::Point4> progress;  // Its chain's uses, and its iteration.
    Time moved_at = at;                                 // When that was last seen to change,
    Time worked_at = at;                                // or it used more time than a poll would.
    // It waits for another thread, with no time limit, and has not run since the look before.
    bool sleeps = false;
    bool awaits_system = false;  // It has not run either, but waits for no thread's signal.

    // Whether it has got nowhere for so long that it probably polls, or sleeps for good.
    bool is_stuck() const;
  };
  Look look() const;
  Look look_again(const Look& before) const;
  bool awaits_callers_mutex() const;  // One that the calling thread holds.

 private:
  const loops::Chain& chain_;
  const pid_t thread_;
  const detail::Point4& iteration_;
  clockid_t clock_{};
};

// Of the program's threads other than the calling one.
enum class OtherThreads : std::uint8_t { kNone, kAllAsleep, kSomeRunning };
OtherThreads look_at_other_threads();

// The right to change statics, which one loop has at a time.
class StaticsTurn {
 public:
  StaticsTurn() = default;
  StaticsTurn(const StaticsTurn&) = delete;
  ~StaticsTurn();

  bool is_held() const;
  // A body that runs in the program, and seems to wait for the calling thread, loses its turn. The
  // two then share their variables as any threads do.
  void take(loops::Program& program);
  struct BodysArrays {
    std::set<ArrayId> unsaved;  // Written by its step.
    std::vector<detail::Slot> captured;
  };
  void run_body(const loops::Chain& chain, BodysArrays arrays, absl::FunctionRef<void()> body);

  // Before a thread that is in no step uses an array. If a body that is running in the program
  // would not get the same from that access, it waits for the loop to end. It fails if the body is
  // waiting for this thread, as the access may then be the body's.
  static Status admit_access(loops::Program& program, const loops::KnownArray& array, bool writes);
  // As in detail::Context::written.
  static constinit inline std::atomic<std::uint64_t> slots_written_by_iteration = 0;

 private:
  bool was_taken_ = false;
  std::optional<LockHolder> body_;
  BodysArrays arrays_;
  // The threads that it has been stuck beside, and whether it then awaited that one's mutex.
  mutable std::map<pid_t, bool> stuck_beside_;
};

// It lives while the closure of an exclusive step runs.
class ExclusiveMark {
 public:
  ExclusiveMark(const loops::Chain& chain, std::set<ArrayId> arrays);
  ExclusiveMark(const ExclusiveMark&) = delete;
  ~ExclusiveMark();

  // Waits until each of those that live now has ended, or sleeps with no thread left that could
  // wake it, or is stuck. Gives the arrays of those that have not ended.
  static std::set<ArrayId> arrays_of_sleepers(loops::Program& program);

 private:
  const LockHolder holder_;
  const std::set<ArrayId> arrays_;
  std::uint64_t number_ = 0;
};

// It lives while a serial loop runs, and unlocks its chain if its body sleeps while another thread
// waits for the cluster.
class SerialWatch {
 public:
  SerialWatch(loops::Program& program, loops::Chain& chain);
  SerialWatch(const SerialWatch&) = delete;
  ~SerialWatch() { stop(); }

  bool stop();  // Returns whether it has unlocked the chain.

 private:
  void watch(loops::Program& program, loops::Chain& chain);

  const LockHolder holder_;
  std::mutex mutex_;
  std::condition_variable stopped_;
  bool is_stopped_ = false;
  bool has_unlocked_ = false;
  std::thread thread_;
};

}  // namespace tarn::library
