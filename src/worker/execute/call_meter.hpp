// Measures some of the calls that run on one thread, for the cost model.
#pragma once

#include "placement/model.hpp"
#include "worker/execute/parts.hpp"
#include "worker/execute/pool.hpp"

namespace tarn::worker {

struct FiberState;

struct CallSample {
  placement::Site* site = nullptr;
  std::uint16_t depth = 0;
  bool counts_reads = false;  // Or else it is timed.
  std::int32_t waits = 0;
  std::uint64_t reads = 0;
  Time started;                // Moved on by the time that it is suspended.
  std::size_t bytes_held = 0;  // As counted among the bytes awaited.
  std::optional<Part> part;    // Of a call that fetches. It is neither timed nor counted.
};

// All but drop_sample() are for a fiber.
class CallMeter {
 public:
  explicit CallMeter(ThreadScheduler& thread);

  void begin_call(placement::Site& site, bool may_count = true);
  void begin_fetching_call(placement::Site& site, const detail::Anchor& anchor, std::size_t size);
  void end_call();
  // For calls that ran together.
  static void note_batch(placement::Site& site, std::size_t count, double ns);
  void note_wait();
  // The suspension that the fiber has just come back from was no remote read.
  void note_shared_work(double ns);

  // These are for a fiber that has a sample.
  void pause();
  void carry_on();
  void drop_sample();

 private:
  Time now() const;

  ThreadScheduler& thread_;
  FiberState& fiber_;
  Pool<CallSample> samples_;
};

}  // namespace tarn::worker
