// A forall, reduce or collect, run by the flat versions of its body.
#pragma once

#include "caller/resident/attempt.hpp"
#include "caller/resident/logged_writes.hpp"

namespace tarn::resident {

// What one hand keeps from loop to loop.
struct alignas(128) Desk {
  Desk();

  flat::Windows windows{};
  bool is_laid = false;  // For the running attempt.
  const Pages log, marks, results;
  std::uint32_t stamp = 0;
  std::vector<Slot> drafted;  // Windows.
};

struct Workshop {
  std::size_t most_logged = 0;     // Writes in a loop.
  std::deque<Desk> desks;          // By hand.
  std::vector<LoggedWrites> logs;  // By task.
};

class FlatLoop : public Attempt {
 public:
  static constexpr std::size_t kLargestValue = 256;  // In bytes.

  static bool is_pure(const detail::Kernel& kernel, const void* state);

  FlatLoop(const detail::Kernel& kernel, const void* state, const Point4& extents, Workshop& shop)
      : kernel_(kernel), state_(state), all_{.count = extents}, shop_(shop) {}

  void run(const Copies& copies, Hands& hands, bool in_parallel) override;
  void apply(const Copies& copies, Hands& hands) override;
  // Of a reduction.
  std::vector<std::byte> take_partial();

 private:
  // What a task has put in an array's draft, which is whole from that position to the task's end.
  struct Drafted {
    Slot window = 0;
    Index from = 0;
    std::vector<Touch> touches;
  };
  // Consecutive iterations.
  struct Task {
    Index first = 0, end = 0;
    std::vector<Drafted> drafted;
    std::vector<std::byte> partial;
  };

  Exit run_task(const Copies& copies, Hands& hands, Desk& desk, Index number);
  void run_rows(Desk& desk, Index first, Index end) const;
  bool has_own_elements(const Copy& copy) const;
  void apply_draft(Copy& copy, Slot window, Hands& hands);

  const detail::Kernel& kernel_;
  const void* const state_;
  const detail::Lattice all_;
  Workshop& shop_;
  std::vector<Task> tasks_;
  std::atomic<std::size_t> logged_count_ = 0;
  std::uint64_t drafted_ = 0;  // A bit for each window.
};

}  // namespace tarn::resident
