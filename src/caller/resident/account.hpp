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

struct ArrayUse {
  bool is_read = false, is_written = false;
};

// What is known of one body.
struct LoopRecord {
  std::map<ArrayId, ArrayUse> arrays;  // Of its latest launch.
  BestOfLate launched_each;  // Seconds of an iteration, beyond those of the quickest launch.
  BestOfLate dense_each;     // Those of them, times the threads, that dense rows took.
  BestOfLate here_each;      // Seconds of an iteration, times the threads.
  Index launched_size = 0;   // These two are of its latest launch.
  double launched_threads = 0;
  Seconds opening_credit = 0;  // For a step that begins with it.
  int launches_due = 0;        // Since it was dropped.
  int next_launches_due = 1;
};

class Account {
 public:
  // What a loop lacks.
  struct Wants {
    bool has_copies = false;  // The step has any.
    bool fits = true;
    std::size_t fetched = 0, sent = 0;  // Bytes.
    std::size_t largest = 0;            // Those of one array to be fetched,
    ArrayId largest_id{};               // which is this.
  };
  enum class Choice : std::uint8_t { kHere, kLaunch, kGiveUp };  // The last, of all copies.

  Account(placement::Policy::Place place, int threads, int cluster_threads)
      : place_(place), threads_(threads), cluster_threads_(cluster_threads) {}

  Choice choose(LoopRecord& loop, Index size, const Wants& wants);
  bool can_afford(const Wants& wants) const;
  // The bytes of a transfer that is worth making only to time the link, or 0.
  std::size_t probe_due(const Wants& wants) const;
  bool is_worth_sharing(const LoopRecord& loop, Index size);
  Seconds patience_with(const LoopRecord& loop, Index size) const;

  // `threads` are the workers', and `dense` is their time in dense rows.
  void note_launch(LoopRecord& loop, Index size, Seconds taken, std::uint64_t threads,
                   Seconds dense);
  void note_resident(LoopRecord& loop, Index size, Seconds taken, bool in_parallel);
  void note_dropped(LoopRecord& loop, Index size, Seconds taken, bool lacked_array);
  void note_probe(std::size_t bytes, Seconds taken);
  void note_fetch(std::size_t bytes, Seconds taken);
  void note_send(std::size_t bytes, Seconds taken);
  void end_step();

 private:
  bool is_adaptive() const { return place_ == placement::Policy::Place::kAdaptive; }
  Seconds funds() const { return (credit_ + stake_ + gained_) / caution_; }
  Seconds launched_time(const LoopRecord& loop, Index size) const;
  Seconds work_in(const LoopRecord& loop, Index size) const;
  Seconds gain_of(const LoopRecord& loop, Index size) const;
  bool gains_clearly(const LoopRecord& loop, Index size) const;
  void note_rate(std::optional<Seconds>& each, std::size_t bytes, Seconds taken) const;
  void spend(Seconds taken);
  void settle();

  const placement::Policy::Place place_;
  const int threads_, cluster_threads_;
  std::minstd_rand dice_{std::random_device{}()};
  std::optional<Seconds> quickest_launch_;
  std::optional<Seconds> fetch_each_, send_each_;  // Of a byte.
  std::size_t largest_fetch_ = 0;                  // Or probe.
  Seconds last_probe_ = 0;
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
