// The running iteration's writes, and one thread's on their way to their homes.
//
// An iteration assigns its own element of an array that is laid out like the loop in place, if this
// is the block's home. If not, that assignment goes to a log that all iterations share, as their
// increments do. It sets these aside if it is suspended or fills the log, and takes them back if it
// looks at them. All its other writes wait in its HeldWrites until it ends: as runs for as long as
// it only assigns lines of that array, and otherwise element by element.
#pragma once

#include "worker/execute/body_fibers.hpp"
#include "worker/execute/call_records.hpp"
#include "worker/execute/pool.hpp"
#include "worker/workspace/outbox.hpp"

namespace tarn::worker {

struct BatchPlaces;

inline std::uint64_t bit_of(Slot slot) { return std::uint64_t{1} << (slot % 64); }

class IterationWrites {
 public:
  explicit IterationWrites(ThreadScheduler& thread);

  // From any thread, and with no InRuntime: the array's runs, if they are all that the running
  // iteration has written to it and may be used just now. Otherwise null.
  [[gnu::always_inline]] static workspace::OwnRuns* runs_at_hand(Slot slot) {
    HeldWrites* const held = at_hand;
    if (held == nullptr || detail::context.log.own > 0 || !held->set_aside.empty() ||
        Team::member() != nullptr)
      return nullptr;
    return held->runs_of(slot);
  }

  // From a fiber.
  void assign(Slot slot, const Point4& index, Bits value);
  // Assigns a box. False if that must be done element by element. If it `is_last` of the
  // iteration's uses of the array, the box may be of any size.
  bool put(const View& view, const layout::Region& box, const std::byte* values, bool is_last);
  void add(Slot slot, const Point4& index, detail::Write::Kind kind, Bits increment);
  // An element of an array that the iteration may have written.
  Bits read(const View& view, const Point4& index, layout::Place place);
  // Whether the iteration has written that element, or any. Context::written may say so when it has
  // not. The first leaves out what take_back_all() would bring.
  bool has_written(const View& view, layout::Place place) {
    return is_listed(view.array->spec.slot, place) || own_element(view, place, false).is_assigned();
  }
  bool has_written();
  // Turns the iteration's logged writes, and its runs, into entries of its HeldWrites.
  void take_back_all() {
    take_back_logged();
    dissolve_runs();
  }
  // Only moves them out of the log.
  void set_logged_aside() {
    if (detail::context.log.own > 0) set_aside();
  }
  // They go with a shipped call, and come back with its result.
  void export_to(CallRecords& records);
  void import_from(const CallRecord& record);
  // Ends the iteration's OwnWrites, one way or the other.
  void pass_on(Index iteration);
  void drop_unlogged() {
    if (fiber_.writes != nullptr) [[unlikely]]
      release_own_writes();
  }
  // Undoes all but what was written in place.
  void drop_all() {
    detail::context.log.next -= std::exchange(detail::context.log.own, 0);
    drop_unlogged();
  }

  // The writes of iterations that have ended. Call make_room() after some.
  void assign_own(const BatchPlaces& places, const detail::staged::Value* values, Index count);
  void add_all(const BatchPlaces& places, const detail::staged::Value* increments, Index count,
               bool are_wide);
  void pass_on(const workspace::OwnWrites::Entry& entry, Index iteration);
  void make_room();

  // Around each run of a fiber.
  void open_log();
  void close_log();

  // From the scheduler.
  void send_if_full();
  bool send_all();

 private:
  // Where an iteration assigns its own element in place. Both are null if it can't.
  struct OwnElement {
    std::byte* value = nullptr;
    detail::Mark* mark = nullptr;

    bool is_assigned() const { return mark != nullptr && *mark == detail::Mark::kWritten; }
  };

  bool is_listed(Slot slot, layout::Place place) const {
    return fiber_.writes != nullptr && fiber_.writes->find(slot, place) != nullptr;
  }
  void take_back_logged() {
    if (detail::context.log.own > 0 ||
        (fiber_.writes != nullptr && !fiber_.writes->set_aside.empty()))
      take_back();
  }
  workspace::OwnRuns* runs_of(Slot slot);
  workspace::OwnRuns* runs_for(const View& view, const Point4& first,
                               std::optional<std::size_t> more);
  bool has_only_shared_bit(const View& view);
  void dissolve_runs();
  void pass_on_runs(Index iteration);
  void assign(const View& view, layout::Place place, Bits value);
  bool log(const workspace::OpenArray& array, layout::Place place, detail::Write::Kind kind,
           Bits bits);
  void drain_log();
  void pass_on(std::span<const detail::Write> logged);
  std::size_t outbox_bytes() const;
  void set_aside();
  void take_back();
  HeldWrites& held_writes();
  workspace::OwnWrites& own_writes(Slot slot);
  void release_own_writes();
  OwnElement own_element(const View& view, layout::Place place, bool create);

  // The running fiber's, or null.
  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local HeldWrites* at_hand =
      nullptr;

  ThreadScheduler& thread_;
  Launch& launch_;
  FiberState& fiber_;
  const std::size_t most_own_writes_;
  std::vector<detail::Write> log_;  // Context::log points into it.
  std::vector<detail::Mark> may_increment_;
  Pool<HeldWrites> own_writes_;
  workspace::Outbox outbox_;
};

}  // namespace tarn::worker
