// A batch of calls that was shipped here, and its results so far.
//
// Its reply may be only so much larger than its caller expects. The first result that doesn't fit
// is *declined*, as is every call that has not started by then.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "placement/model.hpp"
#include "worker/execute/call_records.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {

class Incoming {
 public:
  // `reply` is called once, on any thread. If the batch is dropped, it says why the launch was
  // given up.
  Incoming(std::shared_ptr<Launch> launch, const detail::Kernel& kernel, std::uint32_t count,
           Buffer records, std::function<void(RunCalls::Reply)> reply);
  Incoming(const Incoming&) = delete;
  ~Incoming();

  const detail::Kernel& kernel() const { return kernel_; }
  // Counts the calls towards this worker's backlog.
  void expect(double body_ns);

  // For the call of a program's `on`, which nobody else could make.
  void never_decline() { most_reply_bytes_ = std::numeric_limits<std::size_t>::max(); }
  bool is_full() const { return is_full_; }
  void decline(std::uint32_t position, std::size_t result_bytes = 0);

  std::uint32_t count() const { return calls_.size(); }
  CallRecord call(std::uint32_t position) const { return CallRecord(calls_[position]); }

  std::byte* begin_result(std::uint32_t position, std::size_t size);
  CallRecords& results() { return results_; }
  // Only a call's first cause is kept.
  void fail(std::uint32_t position, const Failure& failure) {
    failures_.try_emplace(position, failure).first->second.crashed |= failure.crashed;
  }
  // Returns whether it was the last.
  bool end(std::uint32_t position);
  void reply(const placement::Site& site, const RunCalls::Effects& effects);

 private:
  const std::shared_ptr<Launch> launch_;
  const detail::Kernel& kernel_;
  const Buffer records_;
  const Time arrived_;
  std::function<void(RunCalls::Reply)> reply_;
  std::vector<const std::byte*> calls_;
  std::uint32_t ended_ = 0;
  std::int64_t expected_ns_ = 0;
  std::vector<std::uint32_t> offsets_;
  CallRecords results_;
  std::size_t ended_bytes_ = 0;  // Of the results of calls that have ended.
  std::size_t most_reply_bytes_ = 0;
  bool is_full_ = false;
  absl::flat_hash_map<std::uint32_t, Failure> failures_;
};

// The calls that wait to start. Those that name one block run together, while it is in cache.
class CallQueue {
 public:
  struct QueuedCall {
    Incoming* batch = nullptr;
    std::uint32_t position = 0;
  };

  void add(Incoming& batch);
  std::optional<QueuedCall> take();

 private:
  using Key = std::pair<Slot, std::uint32_t>;
  absl::flat_hash_map<Key, std::vector<QueuedCall>> by_block_;
  std::deque<Key> order_;
  std::vector<QueuedCall> current_;
};

}  // namespace tarn::worker
