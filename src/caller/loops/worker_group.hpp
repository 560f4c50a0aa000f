// The caller's side of one workspace: its workers, their homes, and the launches and calls that go
// to them.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <set>

#include "caller/loops/early_transactions.hpp"
#include "caller/loops/fresh_start.hpp"
#include "caller/loops/homes.hpp"
#include "caller/loops/lot_work.hpp"
#include "caller/loops/operation.hpp"
#include "caller/loops/program.hpp"
#include "caller/loops/write_tally.hpp"
#include "worker/protocol/launches.hpp"

namespace tarn::loops {

// After an outcome that is not ok, or has a failure, the workspace is of no further use. save() may
// be called while another thread uses the rest.
class WorkerGroup {
 public:
  // While it lives, the time that passes would be lost with the workspace.
  class Try {
   public:
    // `stake` is how long the finished operations took that would have to be replayed.
    Try(WorkerGroup& workers, Duration stake, const recovery::Lessons::Forbearance& forbearance);
    Try(const Try&) = delete;
    ~Try();

   private:
    WorkerGroup& workers_;
    std::multiset<Time>::iterator began_;
  };

  // Picks a home for each group of the snapshot. `leaders` are all the groups', by number.
  WorkerGroup(Program& program, const Arrays::Census& arrays, const store::Snapshot& snapshot,
              const std::vector<NodeId>& leaders, Duration least_patience);
  WorkerGroup(const WorkerGroup&) = delete;
  ~WorkerGroup();

  // Returns once the workers have freed the workspace, or one has failed. The destructor only asks
  // them to.
  void close();

  // Above every launch so far.
  std::uint32_t next_launch() const { return launches_; }
  worker::LaunchRef ref_to(std::uint32_t launch) const {
    return {.workspace = snapshot_.spec().id, .number = launch};
  }

  // Whether a new worker group would have more nodes, or be over so many times as quick.
  bool is_short_of(const std::vector<NodeId>& leaders, double gain) const;
  Duration stake() const { return stake_; }
  Duration patience() const;
  // How long to wait for a silent node.
  Duration grace() const;

  Program& program() const { return program_; }
  const catalog::ClusterMap& map() const { return *map_; }
  const workspace::Snapshot& snapshot() const { return snapshot_; }
  const placement::HomeTable& homes() const { return snapshot_.homes(); }
  placement::Holders& holders() { return holders_; }
  EarlyTransactions& transactions() { return transactions_; }
  Incarnations incarnations() const;
  std::optional<worker::SavePlan> plan_save(const worker::LaunchedLoop& loop, bool ends_step);
  // A loop's layout, in the tier of groups that the workspace is on.
  catalog::LayoutSpec in_tier(const catalog::LayoutSpec& layout) const {
    return catalog::in_tier(*map_, layout, tier_);
  }
  // `layer` is given if that is all that was written.
  void note_writes(const worker::Outcome& outcome,
                   const std::shared_ptr<const StoredLayer>& layer = nullptr);
  const Versions& versions() const { return versions_; }
  WriteTally& tally() { return tally_; }
  void note_failure() { has_failed_ = true; }

  // Starts the workers that aren't running.
  worker::Outcome enrol(const std::set<NodeId>& nodes);
  worker::Outcome launch(decltype(worker::StartLaunch::kind) kind, const std::set<NodeId>& runners,
                         const worker::Job& job, std::uint32_t step, bool serial = false);
  // Gives `run` the next launch's message, without its kind or job.
  worker::Outcome take_turn(const std::set<NodeId>& runners, std::uint32_t step,
                            absl::FunctionRef<worker::Outcome(worker::StartLaunch)> run);
  // Stops at the first fault, its own or one that `take` adds to the outcome. What `terms` lacks
  // is filled in.
  template <class Reply>
  worker::Outcome call_each(std::vector<net::Request> requests,
                            std::function<void(std::size_t, Reply, worker::Outcome&)> take,
                            MonitoredCalls::Terms terms = {}) {
    const auto parse = [&](std::size_t position, Result<Buffer> bytes, worker::Outcome& outcome) {
      Result<Reply> reply = net::parse<Reply>(std::move(bytes));
      if (reply.ok()) take(position, std::move(*reply), outcome);
      return reply.status();
    };
    return call_for_bytes(std::move(requests), parse, std::move(terms));
  }

  // Has the homes of `groups` upload their writes, and gathers their replies.
  worker::Outcome save(worker::SaveStep request, const std::set<GroupId>& groups,
                       worker::SaveStep::Reply& gathered);

  FreshStart* fresh_start = nullptr;  // For the thread that runs operations.

 private:
  using TakeBytes = std::function<Status(std::size_t, Result<Buffer>, worker::Outcome&)>;

  HoldUpWatch::Work work() const;
  worker::Outcome compare_files(const ambient::UsedFiles& used);
  worker::Outcome call_for_bytes(std::vector<net::Request> requests, const TakeBytes& take,
                                 MonitoredCalls::Terms terms);

  Program& program_;
  const std::shared_ptr<const catalog::ClusterMap> map_;
  const ChosenHomes chosen_homes_;
  workspace::Snapshot snapshot_;
  catalog::GroupRange tier_;
  const Slot slots_;
  const std::uint64_t most_blocks_;
  const Duration least_patience_;
  EarlyTransactions transactions_;
  const std::shared_ptr<HoldUpWatch::Ledger> ledger_ =
      std::make_shared<HoldUpWatch::Ledger>(snapshot_.spec().id);
  const Time made_ = program_.connection->loop().now();
  bool has_failed_ = false;  // In a launch, whose bodies may still be running.
  std::atomic<Duration> stake_{};
  std::atomic<std::uint32_t> launches_ = 0;
  placement::Holders holders_;
  Versions versions_;
  WriteTally tally_;
  std::set<ArrayId> written_;  // By the last launch.
  std::set<NodeId> briefed_;   // They have the snapshot and the homes.

  mutable std::mutex mutex_;
  Incarnations incarnations_;
  std::multiset<Time> tries_;  // When each began.
  recovery::Lessons::Forbearance forbearance_;
};

}  // namespace tarn::loops
