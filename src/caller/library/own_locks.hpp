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

// The thread that has made this, and the chain whose locks it holds.
class LockHolder {
 public:
  explicit LockHolder(const loops::Chain& chain);

  double cpu_ns() const;
  // Whether it waits for another thread, with no time limit, and has not run since cpu_ns() gave
  // that.
  bool has_slept_since(double ns) const;

 private:
  const loops::Chain& chain_;
  const pid_t thread_;
  clockid_t clock_{};
};

// It lives while the closure of an exclusive step runs.
class ExclusiveMark {
 public:
  ExclusiveMark(const loops::Chain& chain, std::set<ArrayId> arrays);
  ExclusiveMark(const ExclusiveMark&) = delete;
  ~ExclusiveMark();

  // Waits until each of those that live now has ended, or sleeps with no thread left that could
  // wake it, or has slept for very long. Gives the sleepers' arrays.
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
