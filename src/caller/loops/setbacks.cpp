#include "caller/loops/setbacks.hpp"

#include <algorithm>

#include "caller/loops/way_forward.hpp"

namespace tarn::loops {
namespace {

using namespace std::chrono_literals;

constexpr int kMostFailedWorkers = 6;
constexpr std::size_t kMostPassedOver = 3;
constexpr int kFaultsWithoutPause = 8;
constexpr Duration kPauseAfterFault = 100ms;
// Faults that go on for this long may have a lasting cause, which is then looked for.
constexpr Duration kLongestUnchecked = 10s;
constexpr Duration kShortestWaitForWay = 30s;
// Far longer than a dead caller or a failover stands in the way, so that only a deadlock lasts it.
constexpr Duration kLongestUnlockedStruggle = 30s;
constexpr Duration kLongestPause = 200ms;
// For a node that has refused a write to collect the snapshots of programs that have gone silent.
constexpr Duration kTimeToMakeRoom = 1s;

std::size_t few_of(std::size_t all) { return std::min(kMostPassedOver, (all - 1) / 2); }

std::size_t most_passed_over(const Program& program) {
  return few_of(program.connection->map()->members.size());
}

// However many nodes a machine has, they may share one disk.
bool have_few_disks(const std::set<NodeId>& nodes, const catalog::ClusterMap& map) {
  std::set<std::string_view> all;
  std::set<std::string_view> theirs;
  for (const catalog::Member& member : map.members) {
    all.insert(member.machine);
    if (nodes.contains(member.id)) theirs.insert(member.machine);
  }
  return nodes.size() <= few_of(map.members.size()) || theirs.size() <= few_of(all.size());
}

}  // namespace

void Setbacks::begin_try() {
  began_ = now();
  workers_ = program_.workers.id();
}

void Setbacks::end_try(const worker::Outcome& outcome) {
  unexplained_.note_try(now() - began_, outcome.suspect);
}

bool Setbacks::is_suspect_again(std::optional<NodeId> suspect) {
  return !suspect || !suspects_.insert(*suspect).second;
}

Status Setbacks::after_fault(const worker::Outcome& outcome, const store::Snapshot& snapshot) {
  const Status& status = outcome.status;
  // It may have left uploads on the disks, or the work on too few of them.
  waited_for_space_ = false;
  bad_disks_.clear();
  first_conflict_.reset();  // It may be the fault that kept others in the way.

  if (status.code == Code::kNoWorker && outcome.suspect &&
      !bereaved_.insert(*outcome.suspect).second &&
      passed_over_.size() < most_passed_over(program_))
    passed_over_.insert(*outcome.suspect);
  if (status.reason == Reason::kOwnFailure) {
    needs_workers_alone_ = true;
    if (++failed_workers_ == kMostFailedWorkers) {
      program_.workers.stop_passing_over();
      return fault(Code::kBodyFailed, Reason::kWorkersKeepEnding, "its workers keep ending: {}",
                   status.message);
    }
  } else {
    if (came_from_outside(outcome)) unexplained_.forgive();
    if (Status way = check_way_forward(snapshot, outcome.suspect); !way.ok()) return way;
    const std::optional<Duration> lasted = unexplained_.add(now());
    if (lasted && program_.connection->transport().is_time_to_give_up(*lasted, FaultRun::kLongest))
      return fault(Code::kNoMajority, "gave up after {} tries: {}", unexplained_.count(),
                   status.message);
    if (++faults_ > kFaultsWithoutPause) std::this_thread::sleep_for(kPauseAfterFault);
  }
  for (const NodeId node : passed_over_) program_.workers.pass_over(node);
  return {};
}

bool Setbacks::came_from_outside(const worker::Outcome& outcome) {
  const Code code = outcome.status.code;
  if (code == Code::kBusy && program_.workers.id() != workers_) {
    needs_workers_alone_ = true;
    return true;
  }
  if (code != Code::kUnreachable)
    return code == Code::kNoWorker && outcome.status.reason != Reason::kUnexplainedEnd;
  if (outcome.suspect && program_.workers.take_pause(*outcome.suspect)) return true;
  // Asking takes a moment, and a first fault has nothing to be forgiven. To a program that can open
  // no socket, every node seems to be down.
  return faults_ > 0 && outcome.suspect && os::check_spare_descriptors().ok() &&
         !program_.calls.silent_among({*outcome.suspect}).empty();
}

Status Setbacks::check_way_forward(const store::Snapshot& snapshot, std::optional<NodeId> suspect) {
  if (!unchecked_since_) unchecked_since_ = now();
  const Duration lasted = now() - *unchecked_since_;
  if (lasted < kLongestUnchecked) return {};
  unchecked_since_.reset();
  return await_way_forward(program_, snapshot, suspect,
                           std::max(FaultRun::kLongest - lasted, kShortestWaitForWay));
}

Status Setbacks::after_no_space(const Status& status) {
  if (std::exchange(waited_for_space_, true)) return status;
  if (faults_ > 0) program_.note_garbage();
  std::this_thread::sleep_for(std::max(program_.garbage_gone_at.load() - now(), kTimeToMakeRoom));
  return {};
}

// If more than a few disks are too small, it is the step that is too large.
Status Setbacks::after_bad_disk(const worker::Outcome& outcome) {
  if (!outcome.suspect || !bad_disks_.insert(*outcome.suspect).second ||
      !have_few_disks(bad_disks_, *program_.connection->map())) {
    program_.workers.stop_passing_over();
    return outcome.status;
  }
  for (const NodeId node : bad_disks_) program_.workers.pass_over(node);
  return {};
}

bool Setbacks::pause_after_conflict() {
  if (!first_conflict_) first_conflict_ = now();
  const Duration waited = now() - *first_conflict_;
  if (waited >= kLongestUnlockedStruggle) return false;
  std::this_thread::sleep_for(std::min(waited / 2, kLongestPause));
  return true;
}

}  // namespace tarn::loops
