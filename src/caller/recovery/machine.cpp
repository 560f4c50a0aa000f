#include "caller/recovery/machine.hpp"

#include <algorithm>
#include <utility>

namespace tarn::recovery {
namespace {

using namespace std::chrono_literals;

constexpr int kMostFailedWorkers = 6;
// If so many nodes can't start its worker, the fault is the program's.
constexpr std::size_t kMostUnable = 16;
constexpr int kMostBriefLosses = 3;
constexpr int kMostOutdatedRuns = 3;
constexpr int kMostWidenings = 4;
// Each takes the snapshots of four times as many readers as the last.
constexpr int kMostSearchesForSpace = 8;
constexpr int kMostPurges = 16;  // Each frees about half of what deleted arrays take.
constexpr Duration kLongestPatience = 16s;
constexpr Duration kSilenceAfterFalseAlarm = 500ms;
constexpr Duration kLeastWaitAfterFailure = 2s;

// After this many faults, tries begin no closer together than this.
constexpr int kFaultsWithoutPause = 8;
constexpr Duration kBetweenTries = 100ms;

// More than a few unexplained faults end a loop, once they have gone on for this long.
constexpr int kFewestTries = 8;
constexpr Duration kLongestStruggle = 60s;
constexpr Duration kShortestProgress = 1s;
constexpr int kMostFreshStarts = 1000;

// Faults that go on for this long may have a lasting cause, which is then looked for.
constexpr Duration kLongestUnchecked = 10s;
constexpr Duration kLongestQuietWait = 20s;
constexpr Duration kBetweenChecks = 200ms;
constexpr Duration kWaitForMoreNodes = 300ms;
constexpr int kMostWaitsForOtherDisks = 30;
// A step that is too large may itself fill disks, which are freed as it fails.
constexpr int kMostDisksForgiven = 3;
// An older fault says nothing of how the cluster is now, so nothing is given up for it.
constexpr Duration kNewsLasts = 1s;

// Far longer than a dead caller or a failover stands in the way, so that only a deadlock lasts it.
constexpr Duration kLongestUnlockedStruggle = 30s;
constexpr Duration kLongestPauseAfterConflict = 200ms;
// For a node that has refused a write to collect the snapshots of programs that have gone silent.
constexpr Duration kTimeToMakeRoom = 1s;

}  // namespace

Action Machine::on(const Event& event, Time now) {
  now_ = now;
  Action action = std::visit([this](const auto& happened) { return handle(happened); }, event);
  if (action.next != Next::kTry || last_.status.message.empty()) return action;
  if (!quiet_since_) quiet_since_ = now;
  action.is_long_wait = now - *quiet_since_ >= kLongestQuietWait;
  if (action.is_long_wait) quiet_since_ = now;
  return action;
}

Action Machine::handle(const Setback& setback) {
  note_progress(setback);
  last_ = setback;
  is_news_ = now_ - setback.ended < kNewsLasts;
  switch (setback.cause) {
    case Cause::kFinal:
      break;
    case Cause::kNodeSilent:
      return after_silence();
    case Cause::kHeldUp:
      return after_hold_up();
    case Cause::kCannotStart:
      return after_failed_start();
    case Cause::kWorkerKilled:
    case Cause::kWorkerFailed:
    case Cause::kWorkerVanished:
      return after_lost_worker();
    case Cause::kWorkersReplaced:
      note_fault();
      tries_.needs_workers_alone = true;
      return after_fault(true);
    case Cause::kBusy:
    case Cause::kSnapshotLost:
      note_fault();
      return after_fault(false);
    case Cause::kOutage:
      return after_outage();
    case Cause::kConflict:
      return after_conflict();
    case Cause::kStrayed:
      return {.next = ++lessons_.widenings > kMostWidenings ? Next::kTryWithAllGroups
                                                            : Next::kTryWithGroup,
              .needs_new_snapshot = true};
    case Cause::kTooLarge:
    case Cause::kCannotSpill:
      return after_full_workspace();
    case Cause::kNoSpace:
      return after_no_space();
    case Cause::kNeedsSerial:  // Its kernel has been marked.
      return {Next::kTry};
    case Cause::kNeedsCaller:
      outdated_runs_ = 0;
      return {Next::kRunInCaller};
    case Cause::kOtherTables:
      return revise(Next::kSendTables);
    case Cause::kNeedsLibraries:
      return revise(Next::kSendLibraries);
    case Cause::kUsedCallersMemory:
      return revise(Next::kSendMemory);
    case Cause::kCutShort:
      return revise(Next::kRunBelowFailure);
    case Cause::kOverrun:
      return revise(Next::kAllowOverrun);
    case Cause::kInitialises:
      return revise(Next::kRehearse);
    case Cause::kRehearsed:
      return revise(Next::kKeepStatics);
    case Cause::kStaticsChanged:
      return ++outdated_runs_ < kMostOutdatedRuns ? Action{Next::kRunInTurn} : fail();
  }
  return fail();
}

Action Machine::handle(const Round& round) {
  if (!round.is_running) return {Next::kEndLaunch};
  if (round.has_failure) {
    // Later iterations may never end. It waits for as long as it would take to get here again.
    if (!cut_short_at_) cut_short_at_ = now_ + kLeastWaitAfterFailure + round.spent;
    return {now_ > *cut_short_at_ ? Next::kCutShort : Next::kGoOn};
  }
  // An iteration is suspicious once it has lasted longer than all that came before it.
  const Duration allowed = std::max(round.spent - round.overrun, round.longest_iteration);
  return {round.overrun > allowed ? Next::kCutShort : Next::kGoOn};
}

// When over a third of the members don't answer, the likely cause is an outage, and passing over
// them all would put a whole step on the few that were first to return. So they are asked, and
// again after a pause for as long as more keep coming back.
Action Machine::handle(ChoosingHomes /*event*/) {
  std::vector<NodeId> suspects = nodes_.to_probe(Time::max());
  if (3 * suspects.size() <= nodes_.members_.size()) return {Next::kTry};
  awaited_ = std::move(suspects);
  return {.next = Next::kPing, .nodes = awaited_};
}

Action Machine::handle(const Pinged& answer) {
  if (awaited_.empty()) return after_fault(answer.could_call && !answer.silent.empty());
  const std::vector<NodeId> asked = std::exchange(awaited_, {});
  for (const NodeId node : asked)
    if (std::ranges::count(answer.silent, node) == 0) nodes_.note_answer(node);
  if (answer.silent.empty() || answer.silent.size() == asked.size()) return {Next::kTry};
  awaited_ = answer.silent;
  return {.next = Next::kPing, .pause = kWaitForMoreNodes, .nodes = awaited_};
}

Action Machine::handle(const ClusterChecked& answer) {
  const Duration waited = now_ - check_began_;
  const bool was_blocked = std::exchange(is_blocked_, !answer.obstacle.ok());
  if (!is_blocked_) {
    // A stalled worker makes the check take a few seconds too, and that excuses nothing.
    if (was_blocked || waited >= kLongestUnchecked) tries_.unexplained = {};
    return try_unless_hopeless();
  }
  if (is_overdue_(waited, check_patience_)) return {.verdict = answer.obstacle};
  return {Next::kCheckCluster, kBetweenChecks};
}

// A try that went on for a while starts the count afresh, unless it met the same node as the last
// and might have done nothing but wait for it.
void Machine::note_progress(const Setback& setback) {
  if (setback.cause != Cause::kCannotStart && setback.cause != Cause::kNodeSilent) {
    tries_.unable.clear();
    tries_.without_nodes_since.reset();
  }
  const Duration needed = setback.suspect != last_.suspect ? kShortestProgress : kLongestStruggle;
  if (setback.ended - setback.began >= needed &&
      ++tries_.unexplained.fresh_starts <= kMostFreshStarts)
    tries_.unexplained.count = 0;
}

// It may have left uploads on the disks, put the work on too few of them, or kept other programs in
// the way.
void Machine::note_fault() {
  tries_.waited_for_space = false;
  tries_.bad_disks.clear();
  tries_.first_conflict.reset();
  lessons_.brief_losses = 0;
}

Action Machine::after_silence() {
  note_fault();
  learn_from_false_alarms();
  const std::optional<NodeId> suspect = last_.suspect;
  // A new suspect is passed over. One that comes up again may be merely slow. But more patience
  // makes every later fault take longer to find, and can't help a try that didn't use up its own.
  const bool is_again = !suspect || !tries_.fell_silent.insert(*suspect).second;
  if (is_again && last_.ended - last_.began >= last_.patience)
    lessons_.least_patience = std::min(2 * last_.patience, kLongestPatience);
  if (suspect && nodes_.take_pause(*suspect)) return after_fault(true);
  // Asking takes a moment, and a first fault has nothing to be forgiven.
  if (!suspect || tries_.faults == 0) return after_fault(false);
  return {.next = Next::kPing, .nodes = {*suspect}};
}

// Among hundreds of shared machines, one or another is always pausing. A node that is silent for
// longer than the longest patience has really failed.
void Machine::learn_from_false_alarms() {
  auto& [least_hold_up, least, seen] = lessons_.forbearance;
  const std::uint64_t count = nodes_.false_alarms_;
  if (std::exchange(seen, count).value_or(count) != count && last_.ended - last_.began >= least)
    least = std::clamp(2 * least, kSilenceAfterFalseAlarm, kLongestPatience);
}

// However slow its nodes are, a step ends once this outlasts it.
Action Machine::after_hold_up() {
  note_fault();
  Duration& least = lessons_.forbearance.least_hold_up;
  least = std::max(least, 2 * last_.held_up_for);
  return after_fault(true);
}

// The table already passes the node over. It is used again only if every other is suspect too.
Action Machine::after_failed_start() {
  const bool is_new = last_.suspect && tries_.unable.insert(*last_.suspect).second;
  std::erase_if(tries_.unable, [this](NodeId node) { return !nodes_.states_[node].is_unable; });
  if (is_new || !tries_.without_nodes_since) tries_.without_nodes_since = now_;
  if (is_news_ && (tries_.unable.size() >= std::min(nodes_.members_.size(), kMostUnable) ||
                   (!is_new && is_overdue_(now_ - *tries_.without_nodes_since, wait_)))) {
    tries_.unable.clear();
    nodes_.keep_unable_only({});
    return last_.status.code == Code::kNoSpace ? after_no_space() : fail();
  }
  // What was held against the others before this operation may have ended.
  if (nodes_.are_all_suspect(now_)) {
    nodes_.stop_passing_over();
    nodes_.keep_unable_only(tries_.unable);
  }
  return {Next::kTry, is_new ? Duration{} : kWaitForMoreNodes};
}

// In a long operation among many faults, some node is bound to be hit again by chance.
bool Machine::keeps_losing_workers(NodeId node) {
  std::vector<NodeId>& lost = tries_.lost_worker;
  const bool is_in_a_row = !lost.empty() && lost.back() == node;
  lost.push_back(node);
  const std::size_t count = std::ranges::count(lost, node);
  if (last_.cause != Cause::kWorkerKilled) return count > 1;
  // Earlier operations may have passed some over.
  const std::size_t others = std::ranges::count_if(
      nodes_.states_, [this](const auto& entry) { return now_ < entry.second.passed_over_until; });
  if (others >= nodes_.most_passed_over()) return false;
  return is_in_a_row || (count > 2 && count * (nodes_.most_passed_over() + 1) > lost.size());
}

Action Machine::after_lost_worker() {
  note_fault();
  if (last_.suspect && keeps_losing_workers(*last_.suspect) &&
      tries_.passed_over.size() < nodes_.most_passed_over())
    tries_.passed_over.insert(*last_.suspect);
  if (last_.cause != Cause::kWorkerFailed) return after_fault(last_.cause == Cause::kWorkerKilled);
  tries_.needs_workers_alone = true;
  if (++tries_.failed_workers == kMostFailedWorkers) {
    nodes_.stop_passing_over();
    return {.verdict = fault(Code::kBodyFailed, Reason::kWorkersKeepEnding,
                             "its workers keep ending: {}", last_.status.message)};
  }
  nodes_.pass_over(tries_.passed_over, now_);
  return {Next::kTry};
}

// If this fault came from outside, the earlier ones may well have too.
Action Machine::after_fault(bool is_explained) {
  if (is_explained) tries_.unexplained = {};
  if (!tries_.unchecked_since) tries_.unchecked_since = now_;
  const Duration lasted = now_ - *tries_.unchecked_since;
  if (lasted < kLongestUnchecked) return try_unless_hopeless();
  return check_cluster(std::max(std::min(2 * wait_, kLongestStruggle) - lasted, wait_));
}

Action Machine::after_outage() {
  if (!is_news_) return {Next::kTry};
  if (last_.has_caller_waited || wait_ <= kUsualWait) return fail();
  note_fault();
  return check_cluster(wait_ - kUsualWait);
}

Action Machine::check_cluster(Duration patience) {
  tries_.unchecked_since.reset();
  check_began_ = now_;
  check_patience_ = patience;
  return {Next::kCheckCluster};
}

Action Machine::try_unless_hopeless() {
  Unexplained& run = tries_.unexplained;
  if (run.count++ == 0) run.first = now_;
  if (run.count > kFewestTries && is_news_ && is_overdue_(now_ - run.first, kLongestStruggle))
    return {.verdict = fault(Code::kNoMajority, "gave up after {} tries: {}", run.count,
                             last_.status.message)};
  nodes_.pass_over(tries_.passed_over, now_);
  const Time next = ++tries_.faults > kFaultsWithoutPause ? last_.began + kBetweenTries : now_;
  return {Next::kTry, std::max(next, now_) - now_, last_.cause == Cause::kSnapshotLost};
}

Action Machine::after_conflict() {
  outdated_runs_ = 0;
  // Whoever has got some of them may be waiting for the rest.
  if (last_.has_lapsed_locks) {
    tries_.first_conflict.reset();
    return {.next = Next::kTryWithLocksAnew, .needs_new_snapshot = true};
  }
  if (!tries_.first_conflict) tries_.first_conflict = now_;
  // Letting go of exclusive locks in order to take more may let other writers in, so it is the last
  // resort.
  if (const Duration waited = now_ - *tries_.first_conflict;
      last_.is_exclusive && waited < kLongestUnlockedStruggle)
    return {Next::kTry, std::min(waited / 2, kLongestPauseAfterConflict), true};
  if (last_.has_brief_locks && ++lessons_.brief_losses == kMostBriefLosses)
    return {.needs_new_snapshot = true, .verdict = outlasted_brief_locks()};
  return {.next = Next::kTryWithLocks, .needs_new_snapshot = true};
}

Action Machine::after_full_workspace() {
  // A new workspace won't hold the earlier steps once they are saved, and may have room.
  if (last_.follows_steps) return {Next::kTryAfterSaves};
  if (last_.cause == Cause::kTooLarge) return fail();
  std::erase_if(tries_.bad_disks, [this](NodeId node) {
    return nodes_.take_freed_disk(node) && ++tries_.disks_forgiven <= kMostDisksForgiven;
  });
  if (last_.suspect) nodes_.take_freed_disk(*last_.suspect);  // That was before this failure.
  // A node that was passed over is used all the same if every other is suspect as the try begins.
  // Those may only be passed over too, for a trouble that has ended.
  if (last_.suspect && tries_.bad_disks.contains(*last_.suspect) &&
      ++tries_.waits_for_other_disks <= kMostWaitsForOtherDisks) {
    if (nodes_.are_all_suspect(now_)) nodes_.stop_passing_over();
    nodes_.pass_over(tries_.bad_disks, now_);
    return {Next::kTry, kWaitForMoreNodes};
  }
  // If more than a few disks are too small, it is the step that is too large.
  if (!last_.suspect || !tries_.bad_disks.insert(*last_.suspect).second ||
      !nodes_.have_few_disks(tries_.bad_disks)) {
    nodes_.stop_passing_over();
    return fail();
  }
  nodes_.pass_over(tries_.bad_disks, now_);
  return {Next::kTry};
}

// A try that met a fault has left garbage of its own.
Action Machine::after_no_space() {
  if (std::exchange(tries_.waited_for_space, true)) {
    if (tries_.searches_for_space == kMostSearchesForSpace) return fail();
    return {.next = Next::kFreeSpace, .readers = 1U << (2 * tries_.searches_for_space++)};
  }
  return {Next::kTry, tries_.faults > 0 ? kGarbageLasts
                                        : std::max(last_.garbage_gone_at - now_, kTimeToMakeRoom)};
}

Action Machine::handle(const SpaceSought& answer) {
  return answer.has_found_readers ? Action{Next::kTry, kGarbageLasts} : fail();
}

// Deleted arrays go only once no other node can do the work.
Action Machine::fail() {
  const bool lacks_room = last_.cause == Cause::kCannotStart
                              ? last_.status.code == Code::kNoSpace
                              : last_.status.reason == Reason::kDiskIsFull;
  if (lacks_room && ++tries_.purges <= kMostPurges) return {Next::kPurge};
  return {.verdict = last_.status};
}

Action Machine::handle(const Purged& answer) {
  if (!answer.has_made_room) return {.verdict = last_.status};
  tries_.bad_disks.clear();
  return {Next::kTry};
}

Action Machine::revise(Next next) {
  tries_ = {};
  return {next};
}

Status outlasted_brief_locks() {
  return fault(
      Code::kDenied,
      "other programs keep changing an array that it reads. A user who may only read an "
      "array can hold up its writers for 5 seconds at most, and this takes longer. Nothing "
      "was written. Run it when they pause, or in shorter parts");
}

}  // namespace tarn::recovery
