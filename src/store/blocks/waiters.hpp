// The requests that a leader has parked behind locks and prepared transactions.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "store/blocks/group_state.hpp"
#include "store/blocks/options.hpp"

namespace tarn::blocks {

// For a request that must have its rights checked again.
Status rights_have_changed();

// Requests go on oldest first. Transactions that overlap each other could keep one waiting for
// ever, so once it has waited a little, later prepares that would be in its way queue behind it.
// Readers' brief locks could do the same, so a request that one has stopped goes before the next.
class Waiters {
 public:
  // A request keeps its ticket if it has to wait again.
  struct Ticket {
    std::uint64_t number = 0;
    Time issued{};
    std::uint64_t rights_version = 0;
  };
  using Resume = std::function<void(Status)>;

  Waiters(const GroupState& state, const Scheduler& scheduler, const ServiceOptions& options)
      : state_(state), scheduler_(scheduler), options_(options) {}

  Ticket issue_ticket() { return {next_number_++, scheduler_.now(), options_.rights_version()}; }

  // Calls `resume` at a moment when nothing is in the way, which may be now. kBusy if too many
  // wait.
  void admit(Ticket ticket, Access access, Resume resume);
  // Call it whenever the state has let go of something.
  void wake();
  // Fails the request if it is waiting.
  void fail(Ticket ticket, const Status& status);
  void fail_all(const Status& status);
  // Call it when a write has had its answer.
  void finish(Ticket ticket);
  // See ExpectWriter.
  std::optional<CallId> expect_writer(ArrayId array, const std::vector<CallId>& excepted);
  void begin_leading();
  void tick();

  bool any_wait_for(const Footprint& held) const;
  std::vector<CallId> waiting_locks() const;

 private:
  struct Waiter {
    Time since{};
    Access access;
    Resume resume;
  };

  void notice_rights();
  Obstacle obstacle_to(std::uint64_t number, const Access& access) const;
  // The same, and it notes a request that a brief lock stops, or a write that any lock stops.
  Obstacle examine(std::uint64_t number, const Access& access);
  bool is_stopped(const Access& access, bool by_brief_lock) const;
  bool would_overtake(std::uint64_t number, const Access& access) const;
  bool must_let_writers_pass(const Access& brief) const;

  const GroupState& state_;
  const Scheduler& scheduler_;
  const ServiceOptions& options_;
  std::uint64_t next_number_ = 0;
  std::uint64_t rights_version_ = 0;  // Of all who wait.
  std::map<std::uint64_t, Waiter> waiters_;
  std::map<std::uint64_t, Access> owed_;  // Stopped as examine() notes, and not yet answered.
  std::map<ArrayId, Time> writers_expected_until_;
  std::map<CallId, Time> excepted_until_;
  Time no_brief_locks_until_{};
};

}  // namespace tarn::blocks
