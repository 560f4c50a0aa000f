// Decides whether a step's loops run in the program, from the times of launches, links and bodies.
//
// It rents until it might as well buy. Each launch earns the time that running here would have
// saved, and arrays are fetched once that covers enough of their price. A purchase that doesn't pay
// makes the next one wait much longer. See journal/resident-steps.md.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <map>
#include <optional>
#include <random>

#include "base/ids.hpp"
#include "caller/resident/seconds.hpp"
#include "placement/policy.hpp"
#include "tarn/types.hpp"

namespace tarn::resident {

// The least of the latest three, as a first run is slow, and so is one that is disturbed.
class BestOfLate {
 public:
  void add(double value) { values_[count_++ % values_.size()] = value; }
  void fill(double value) { values_.fill(value), count_ += values_.size(); }
  std::size_t count() const { return count_; }
  double value() const { return std::ranges::min(values_); }

 private:
  std::array<double, 3> values_{HUGE_VAL, HUGE_VAL, HUGE_VAL};
  std::size_t count_ = 0;
};

// What is known of one body.
struct LoopRecord {
  std::map<ArrayId, bool> arrays;  // That its latest launch used, and whether it wrote each.
  BestOfLate launched_each;        // Seconds of an iteration, beyond those of the quickest launch.
  BestOfLate here_each;            // Seconds of an iteration, times the threads.
  Index launched_size = 0;         // These two are of its latest launch.
  double launched_threads = 0;
  Seconds opening_credit = 0;  // For a step that begins with it.
  int launches_due = 0;        // Since it was dropped.
  int next_launches_due = 1;
};

class Account {
 public:
  static constexpr int kProbeGrowth = 4;

  // What a loop lacks.
  struct Wants {
    bool has_copies = false;  // The step has any.
    bool fits = true;
    std::size_t fetched = 0, sent = 0;  // Bytes.
  };
  enum class Choice : std::uint8_t { kHere, kLaunch, kGiveUp };  // The last, of all copies.

  Account(placement::Policy::Place place, int threads, int cluster_threads)
      : place_(place), threads_(threads), cluster_threads_(cluster_threads) {}

  Choice choose(LoopRecord& loop, Index size, const Wants& wants);
  bool can_afford(const Wants& wants) const;
  bool needs_probe() const { return is_adaptive() && !fetch_each_; }
  bool is_worth_sharing(const LoopRecord& loop, Index size);
  Seconds patience_with(const LoopRecord& loop, Index size) const;

  // `threads` are the workers'.
  void note_launch(LoopRecord& loop, Index size, Seconds taken, std::uint64_t threads);
  void note_resident(LoopRecord& loop, Index size, Seconds taken, bool in_parallel);
  void note_dropped(LoopRecord& loop, Index size, Seconds taken, bool lacked_array);
  // Says whether one that is kProbeGrowth times as large is worth its time.
  bool note_probe(std::size_t bytes, Seconds taken);
  void note_fetch(std::size_t bytes, Seconds taken);
  void note_send(std::size_t bytes, Seconds taken);
  void end_step();

 private:
  bool is_adaptive() const { return place_ == placement::Policy::Place::kAdaptive; }
  Seconds launched_time(const LoopRecord& loop, Index size) const;
  Seconds work_in(const LoopRecord& loop, Index size) const;
  Seconds gain_of(const LoopRecord& loop, Index size) const;
  void note_rate(std::optional<Seconds>& each, std::size_t bytes, Seconds taken) const;
  void spend(Seconds taken);
  void settle();

  const placement::Policy::Place place_;
  const int threads_, cluster_threads_;
  std::minstd_rand dice_{std::random_device{}()};
  std::optional<Seconds> quickest_launch_;
  std::optional<Seconds> fetch_each_, send_each_;  // Of a byte.
  double caution_ = 1;

  // Of the open step.
  LoopRecord* opener_ = nullptr;
  Seconds credit_ = 0;
  Seconds earned_ = 0;              // In all, by launches too.
  Seconds gained_ = 0, spent_ = 0;  // Since its first purchase, or the last that it gave up.
  Seconds stake_ = 0;               // The credit that it had then.
  Seconds first_price_ = 0;         // What it had spent by the time that a loop ran here.
  bool has_run_here_ = false;
};

}  // namespace tarn::resident
