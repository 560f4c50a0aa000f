// Runs a list of records in batches, through the kernel's staged versions. Between the stages it
// finds all of a batch's blocks and values at once.
//
// A batch's iterations all take one path: the same events and writes, on the same arrays. Those
// that part from most are *put off* to the list's end, where they make batches of their own. What
// is left in the end, such as an iteration that must wait, goes to the general version. Nothing of
// a batch is kept until it has ended, so the general version also meets any failure.
#pragma once

#include <memory>

#include "worker/execute/record_runner.hpp"

namespace tarn::worker {

struct BatchPlaces;

class StagedRunner {
 public:
  explicit StagedRunner(ThreadScheduler& thread);
  ~StagedRunner();

  // From the scheduler.

  // Whether to try the RecordRunner's next turn. Tries that come to little are made ever rarer.
  bool wants_turn();
  // Whether it ran most of the last turn of queued records.
  bool is_in_use() const { return is_in_use_; }
  // After a failure in any stage.
  void give_up() { is_usable_ = is_in_use_ = false; }

  // On a fiber. Moves the RecordRunner's list past what it runs.
  void run();

 private:
  struct Space;
  // Of a batch, after an event.
  enum class Progress : std::uint8_t { kGoesOn, kHasEnded, kIsPutOff };
  struct Backoff {
    std::uint32_t turns = 0;
    std::uint32_t next = 0;
  };

  const RecordRunner::Listing& listing() const { return records_.listing_; }
  bool is_queued() const { return listing().purpose == RecordRunner::Listing::Purpose::kQueued; }
  Backoff& backoff() { return backoffs_[is_queued() ? 1 + listing().type.carried : 0]; }
  Index padded_count() const;
  bool call(detail::staged::Stages::Run version);
  bool examine();
  void open_window();
  std::size_t pass();

  void begin_batch(Index count);
  Progress run_batch();
  bool run_stage(int stage);
  bool keep_commonest_path(int stage);
  Progress meet(int event);
  Progress read(int event);
  Progress read_carried(int event);
  Progress reach_call(int event);
  Progress call_lanes();
  Progress write(int count);
  bool locate(const detail::staged::Accesses& accesses, BatchPlaces& places);
  void gather(int event);

  bool is_scouted(int event, exchange::RecordType::Kind kind) const;
  void ship_all(int event, exchange::RecordType::Kind kind);
  void put_record(exchange::Word* record, Index position, int event) const;
  void remove(Index position, int events);
  void put_off(Index position, int events);
  void copy(Index from, Index to, int events);
  void end_batch(Index count, exchange::Word*& end);

  ThreadScheduler& thread_;
  Launch& launch_;
  RecordRunner& records_;
  const detail::staged::Stages* const stages_;
  bool is_usable_;
  bool is_in_use_ = false;
  std::array<detail::staged::Stages::Run, detail::staged::kStages>
      versions_{};                     // Null once it has left.
  detail::staged::Tag first_event_{};  // If it is the same for all, and is named.
  std::array<Backoff, 1 + detail::staged::kStages> backoffs_{};
  std::unique_ptr<Space> space_;
};

}  // namespace tarn::worker
