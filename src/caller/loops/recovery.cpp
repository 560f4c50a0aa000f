#include "caller/loops/recovery.hpp"

#include <thread>

#include "caller/history/recorder.hpp"
#include "caller/loops/interruption.hpp"

namespace tarn::loops {
namespace {

constinit thread_local std::uint64_t threads_setbacks = 0;

bool is_of_node_or_worker(recovery::Cause cause) {
  using enum recovery::Cause;
  return cause == kNodeSilent || cause == kHeldUp || cause == kWorkerKilled ||
         cause == kWorkerVanished || cause == kBusy;
}

bool is_interrupted() { return interruption != nullptr && *interruption; }

void rest(Duration time) {
  constexpr Duration kMoment = std::chrono::milliseconds(50);
  for (; time > Duration{} && !is_interrupted(); time -= kMoment)
    std::this_thread::sleep_for(std::min(time, kMoment));
}

}  // namespace

std::uint64_t setbacks_so_far() { return threads_setbacks; }

recovery::Machine Recovery::machine_for(recovery::Lessons& lessons) {
  return {nodes_, lessons, connection_.wait().deadline(),
          [this](Duration spent, Duration deadline) {
            return connection_.transport().is_time_to_give_up(spent, deadline);
          }};
}

recovery::Action Recovery::decide(recovery::Machine& machine, recovery::Event event,
                                  const std::function<Status()>& find_obstacle) {
  std::optional<recovery::Setback> noted;
  if (auto* setback = std::get_if<recovery::Setback>(&event)) {
    complete(*setback);
    if (is_of_node_or_worker(setback->cause)) ++threads_setbacks;
    noted = *setback;
  }
  const bool may_fail = std::holds_alternative<recovery::Setback>(event);
  while (true) {
    recovery::Action action = tell(machine, event);
    if (action.is_long_wait) connection_.wait().explain_retry(machine.last_fault());
    rest(action.pause);
    if (may_fail && action.next != recovery::Next::kFail && is_interrupted())
      return {.needs_new_snapshot = action.needs_new_snapshot,
              .verdict = fault(Code::kDenied, "it was interrupted")};
    if (action.next == recovery::Next::kPing) {
      event =
          recovery::Pinged{calls_.silent_among(action.nodes), os::check_spare_descriptors().ok()};
    } else if (action.next == recovery::Next::kCheckCluster) {
      const Time began = connection_.loop().now();
      const Status obstacle = find_obstacle();
      if (!obstacle.ok() && !connection_.wait().has_run_out_since(began))
        connection_.wait().explain(obstacle);
      event = recovery::ClusterChecked{obstacle};
    } else if (action.next == recovery::Next::kFreeSpace) {
      const Result<bool> took = connection_.ask<bool>([&](store::Client& store, auto done) {
        store.free_space(connection_.program_class(), action.readers, std::move(done));
      });
      event = recovery::SpaceSought{took.ok() && *took};
    } else if (action.next == recovery::Next::kPurge) {
      event = recovery::Purged{make_room()};
    } else {
      if (action.next != recovery::Next::kFail && noted) {
        history::note_setback(
            name_of(noted->cause), noted->status, noted->suspect,
            noted->began == Time{} ? Duration{} : connection_.loop().now() - noted->began);
      }
      return action;
    }
  }
}

void Recovery::complete(recovery::Setback& setback) {
  setback.has_caller_waited = connection_.wait().has_run_out_since(setback.began);
  if (setback.cause != recovery::Cause::kNodeSilent || !setback.suspect) return;
  if (const auto waited = nodes()->hold_up_since(*setback.suspect, setback.began)) {
    setback.cause = recovery::Cause::kHeldUp;
    setback.held_up_for = *waited;
  }
}

bool Recovery::make_room() {
  const Result<bool> is_coming = connection_.ask<bool>(
      [](store::Client& store, auto done) { store.make_room(std::move(done)); });
  if (!is_coming.ok() || !*is_coming) return false;
  rest(2 * recovery::kGarbageLasts);  // Until blob files have shrunk too.
  return true;
}

void Recovery::recheck_suspects() {
  recovery::Lessons none;
  recovery::Machine machine = machine_for(none);
  decide(machine, recovery::ChoosingHomes{});
}

recovery::Action Recovery::tell(recovery::Machine& machine, const recovery::Event& event) {
  const auto map = connection_.map();
  const std::lock_guard lock(mutex_);
  if (std::exchange(map_, map) != map) {
    std::map<NodeId, std::string> members;
    for (const catalog::Member& member : map->members) members[member.id] = member.machine;
    nodes_.set_members(std::move(members));
  }
  return machine.on(event, connection_.loop().now());
}

}  // namespace tarn::loops
