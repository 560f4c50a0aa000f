#include "recovery/world.hpp"

#include <algorithm>

namespace tarn::recovery {
namespace {

using namespace std::chrono_literals;
using Kind = Fault::Kind;

constexpr Duration kRoundTrip = 1ms;
constexpr Duration kPingTimeout = 150ms;
constexpr Duration kTimeToSeeStall = 500ms;
constexpr Duration kStoreDeadline = 30s;

class World {
 public:
  World(const Scenario& scenario, sim::Random& random) : scenario_(scenario), random_(random) {
    std::map<NodeId, std::string> members;
    for (std::uint32_t k = 0; k < scenario.nodes; ++k)
      members[all_.emplace_back(NodeId{k})] = std::to_string(k);
    nodes_.set_members(members);
  }

  Ending run() {
    while (++ending_.tries < 100'000 && now_ < Time(24h)) {
      choose_homes();
      Setback setback = try_once();
      if (setback.status.ok()) return end({});
      setback.cause = cause_of(setback.status);
      ending_.causes.insert(setback.cause);
      if (const Fault* outage = active(Kind::kOutage); outage && scenario_.has_other_thread)
        pass(outage->until - now_ + random_.between(Duration{}, scenario_.work));
      const Action action = decide(setback);
      if (action.next == Next::kFail) return end(action.verdict);
      if (action.needs_new_snapshot) snapshot_ = now_;
      has_locks_ |= action.next == Next::kTryWithLocks;
    }
    return end(fault(Code::kLimit, "it never ended"));
  }

 private:
  // A fault that ends a try, and when the program finds out.
  struct Blow {
    Time at;
    Status status;
    std::optional<NodeId> suspect;
    std::optional<Kind> kind;
  };

  Ending end(Status status) {
    ending_.status = std::move(status);
    ending_.at = now_;
    return ending_;
  }

  const Fault* active(Kind kind, std::optional<NodeId> node = {}) const {
    const auto found = std::ranges::find_if(scenario_.faults, [&](const Fault& fault) {
      return fault.kind == kind && fault.from <= now_ && now_ < fault.until &&
             (!node || fault.node == node);
    });
    return found == scenario_.faults.end() ? nullptr : &*found;
  }
  bool has_struck(Kind kind, Time since) const {
    return std::ranges::any_of(scenario_.faults, [&](const Fault& fault) {
      return fault.kind == kind && since < fault.from && fault.from <= now_;
    });
  }
  bool answers(NodeId node) const {
    return active(Kind::kOutage) == nullptr && active(Kind::kNodeDown, node) == nullptr;
  }

  void pass(Duration time) {
    now_ += time;
    for (const NodeId node : nodes_.to_probe(now_))
      if (answers(node)) nodes_.note_answer(node);
  }

  Status await_majority() {
    const Time deadline = now_ + kStoreDeadline;
    while (const Fault* outage = active(Kind::kOutage)) {
      if (now_ == deadline) return fault(Code::kNoMajority, "no majority");
      pass(std::min(outage->until, deadline) - now_);
    }
    return {};
  }

  Action decide(Event event) {
    while (true) {
      Action action = machine_.on(event, now_);
      pass(action.pause);
      if (action.next == Next::kPing) {
        std::erase_if(action.nodes, [&](NodeId node) { return answers(node); });
        pass(action.nodes.empty() ? kRoundTrip : kPingTimeout);
        event = Pinged{action.nodes};
      } else if (action.next == Next::kCheckCluster) {
        const Status served = await_majority();
        if (scenario_.body == Body::kStalls) pass(1s);  // The suspect's worker is asked in vain.
        event = ClusterChecked{
            active(Kind::kSplit) != nullptr ? fault(Code::kNoMajority, "cut in two") : served};
      } else {
        return action;
      }
    }
  }

  void choose_homes() {
    decide(ChoosingHomes{});
    homes_ = all_;
    const std::size_t suspects =
        std::erase_if(homes_, [&](NodeId node) { return nodes_.is_suspect(node, now_); });
    ending_.most_passed_over =
        std::max(ending_.most_passed_over, suspects - nodes_.to_probe(Time::max()).size());
    if (homes_.empty()) homes_ = all_;
  }

  std::optional<Blow> blow_of(const Fault& fault, Duration patience) {
    const Time from = std::max(fault.from, now_);
    const bool is_home = std::ranges::binary_search(homes_, fault.node);
    const auto silence = [&](NodeId node, Duration needed) -> std::optional<Blow> {
      if (fault.until - from < needed) return std::nullopt;
      return Blow{from + needed, {Code::kUnreachable}, node, fault.kind};
    };
    if (fault.kind == Kind::kOutage) return silence(random_.pick(homes_), kPingTimeout);
    if (fault.kind == Kind::kSplit) return silence(fault.node, patience);
    if (fault.kind == Kind::kOthersCrash && !machine_.needs_workers_alone())
      return Blow{from + kRoundTrip, {Code::kBusy, "", Reason::kWorkersReplaced}};
    if (!is_home) return std::nullopt;
    if (fault.kind == Kind::kKill) return Blow{from + kRoundTrip, {Code::kNoWorker}, fault.node};
    if (fault.kind == Kind::kBadDisk)
      return Blow{from + kRoundTrip, {Code::kCannotSpill}, fault.node};
    if (fault.kind == Kind::kNodeDown) return silence(fault.node, kPingTimeout);
    if (fault.kind == Kind::kWorkerPaused) return silence(fault.node, kTimeToSeeStall);
    if (fault.kind == Kind::kCutOff) return silence(fault.node, patience);
    return std::nullopt;
  }

  std::optional<Blow> first_blow(Duration patience) {
    std::optional<Blow> first;
    if (scenario_.body == Body::kCrashes)
      first = {now_ + scenario_.work, {Code::kNoWorker, "", Reason::kOwnFailure}, homes_.front()};
    if (scenario_.body == Body::kStalls)
      first = {now_ + kTimeToSeeStall, {Code::kUnreachable}, homes_.front()};
    for (const Fault& fault : scenario_.faults) {
      if (fault.until < now_ || fault.from > now_ + scenario_.work) continue;
      const std::optional<Blow> blow = blow_of(fault, patience);
      if (blow && (!first || blow->at < first->at)) first = blow;
    }
    return first;
  }

  Status commit(Time began) {
    if (has_struck(Kind::kSnapshotLost, snapshot_)) return {Code::kSnapshotLost};
    if (has_struck(Kind::kRivalWrite, snapshot_) && !has_locks_) return {Code::kConflict};
    ++ending_.commits;
    return has_struck(Kind::kLostCommit, began) ? Status{Code::kOutcomeUnknown} : Status{};
  }

  Setback try_once() {
    Setback setback{.began = now_, .patience = std::max(kUsualPatience, lessons_.least_patience)};
    // It may need the store first, as for a snapshot.
    if (random_.chance(0.5)) setback.status = await_majority();
    const std::optional<Blow> blow =
        setback.status.ok() ? first_blow(setback.patience) : std::nullopt;
    if (blow) {
      pass(blow->at - now_);
      setback.status = blow->status;
      setback.suspect = blow->suspect;
      if (blow->suspect && blow->status.code == Code::kUnreachable) {
        nodes_.note_failed_call(*blow->suspect, now_);
        if (blow->kind == Kind::kWorkerPaused) nodes_.note_pause(*blow->suspect);
      }
    } else if (setback.status.ok()) {
      pass(scenario_.work);
      setback.status = commit(setback.began);
    }
    setback.ended = now_;
    return setback;
  }

  const Scenario& scenario_;
  sim::Random& random_;
  std::vector<NodeId> all_;
  std::vector<NodeId> homes_;
  Time now_{};
  Time snapshot_{};  // When it was taken.
  bool has_locks_ = false;
  NodeTable nodes_;
  Lessons lessons_;
  Machine machine_{nodes_, lessons_};
  Ending ending_;
};

}  // namespace

Ending simulate(const Scenario& scenario, sim::Random& random) {
  return World(scenario, random).run();
}

}  // namespace tarn::recovery
