#include "simulator/audit.hpp"

#include <algorithm>
#include <array>
#include <set>

#include "store/blocks/protocol.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::sim {

using namespace std::chrono_literals;

namespace {

constexpr Duration kAmpleTime = 90s;
constexpr Duration kPollInterval = 100ms;
constexpr int kAttemptsToCommit = 30;
constexpr Duration kUntilDraftsExpire = 130s;

}  // namespace

Audit::Audit(Workload& workload, Cluster& cluster)
    : workload_(workload), world_(workload.world), ledger_(workload.ledger), cluster_(cluster) {}

bool Audit::await(const char* goal, const std::function<std::string()>& obstacle) {
  spdlog::info("waiting to {}", goal);
  const Duration limit = world_.now() + kAmpleTime;
  while (!ledger_.violation()) {
    const std::string found = obstacle();
    if (found.empty()) break;
    if (world_.now() > limit) {
      ledger_.violate("no progress: failed to {}: {}", goal, found);
      cluster_.log_status();
    }
    world_.run_for(kPollInterval);
    recover_from_lost_node();
  }
  return !ledger_.violation();
}

// A replica that restarts while a peer is gone for good waits for `tarn recover`. The operator's
// word is true, as only the lost node was fragile.
void Audit::recover_from_lost_node() {
  if (!cluster_.lost(workload_.plan.fragile) || world_.now() % 5s >= kPollInterval) return;
  Process& process = world_.start_client("");
  for (const NodeId node : cluster_.nodes()) {
    net::call(process, {node}, server::ForceRecovery{}, {},
              [this](Result<std::vector<GroupId>> groups) {
                if (groups.ok()) ledger_.reach("replica recovered by force", groups->size());
              });
  }
}

// So does a group in which one voter restarts beside another that has lost its log. While all disks
// are whole, no operator comes. Nor does one vouch for a disk that may have been rolled back. As
// `tarn recover` does, it repeats its word while the group waits: a replica may have been unborn.
void Audit::keep_vouching() {
  world_.after(1s, [this] { keep_vouching(); });
  if (is_operator_away_) return;
  const Plan& plan = workload_.plan;
  if (!has_emptied_a_disk_ && !plan.replaces_disks && std::ranges::none_of(plan.faults, loses_data))
    return;
  std::set<GroupId> stopped;
  for (const NodeId node : cluster_.nodes()) {
    if (cluster_.server(node) == nullptr) continue;
    for (const auto& replica : cluster_.server(node)->host().status())
      if (replica.awaits_operator) stopped.insert(replica.group);
  }
  for (const NodeId node : cluster_.nodes()) {
    const auto waits = [this](const auto& replica) {
      return replica.awaits_operator && replica.is_whole &&
             std::ranges::any_of(replica.waiting_for, [this](NodeId voter) {
               return cluster_.disk(voter).has_lost_data();
             });
    };
    const std::set<GroupId> before = std::exchange(vouched_for_[node], {});
    if (cluster_.server(node) == nullptr ||
        (node == plan.fragile && plan.has(Fault::kRolledBackDisk) && !has_emptied_a_disk_))
      continue;
    bool is_due = false;
    for (const auto& replica : cluster_.server(node)->host().status()) {
      const bool still_waits = before.contains(replica.group) && !replica.waiting_for.empty() &&
                               replica.role == replication::Role::kRecovering;
      if (!waits(replica) && !still_waits) continue;
      vouched_for_[node].insert(replica.group);
      is_due |= stopped.contains(replica.group);
    }
    if (!is_due) continue;
    ledger_.reach("node vouched for beside a lost log");
    net::call(*operators_process_, {node}, server::ForceRecovery{}, {},
              [](const auto& /*groups*/) {});
  }
}

bool Audit::run(const char* goal, Routine<> (Audit::*routine)(Caller&)) {
  Process& process = world_.start_client();
  auto& caller = process.make<Caller>(workload_, process, cluster_.make_client(process), true);
  caller.start(connect_and(routine, caller));
  return await(goal, [&] {
    return caller.idle() ? "" : "the last thing asked for was " + caller.activity();
  });
}

Routine<> Audit::connect_and(Routine<> (Audit::*routine)(Caller&), Caller& caller) {
  Status status = co_await caller.connect();
  if (status.ok()) status = co_await (this->*routine)(caller);
  if (!status.ok()) ledger_.violate("with no faults left: {}", status.message);
  co_return status;
}

bool Audit::set_up() {
  operators_process_ = &world_.start_client("");
  keep_vouching();
  for (const NodeId node : cluster_.nodes()) cluster_.start(node);
  return cluster_recovers() && run("create arrays", &Audit::create_arrays);
}

Routine<> Audit::create_arrays(Caller& caller) {
  for (const char* name : kArrayNames) {
    const catalog::ArrayInfo wanted = array_over(cluster_.map(), name);
    const auto array = co_await until<catalog::ArrayInfo>(
        [&](auto done) { caller.client().create(wanted, done); });
    if (!array.ok()) co_return array.status();
    Random& random = world_.random();
    std::set<Block> chosen;
    GroupId group{};
    while (chosen.size() < workload_.plan.blocks_per_array) {
      if (chosen.empty() || random.chance(0.5)) {
        group = static_cast<GroupId>(random.below(catalog::first_tier(cluster_.map()).count));
      }
      chosen.insert(block_of(*array, group, random.below(kBlocksPerGroup)));
    }
    workload_.arrays.push_back(array->id);
    workload_.blocks.insert(workload_.blocks.end(), chosen.begin(), chosen.end());
  }
  co_return Status{};
}

bool Audit::callers_finish(const std::vector<Caller*>& callers) {
  return await("finish the callers' work", [&] {
    std::string stuck;
    for (const Caller* caller : callers) {
      if (!caller->idle()) stuck += fmt::format("stuck in {}; ", caller->activity());
    }
    return stuck;
  });
}

bool Audit::cluster_recovers() {
  return await("make every replica whole", [&] { return cluster_.ailment(); });
}

bool Audit::everything_can_be_read() { return run("read everything", &Audit::read_everything); }

Routine<> Audit::read_everything(Caller& caller) {
  for (const auto& call : ledger_.calls()) {
    if (ledger_[call.first].outcome == history::Outcome::kUnknown)
      (void)co_await caller.settle(call.first);
  }
  for (std::uint64_t name = 0; name < workload_.call_names_used; ++name)
    (void)co_await caller.ask_about_name(name);
  for (std::uint32_t name = 0; name < kScratchNames; ++name) (void)co_await caller.open_array(name);
  for (const auto& [folder, blocks] : workload_.copies) (void)co_await caller.read_all(blocks);
  const Status status = co_await caller.read_all(workload_.blocks);
  // All was read. A dead caller's write, still queued at a leader, may rightly spoil the
  // validation.
  co_return status.code == Code::kConflict ? Status{} : status;
}

bool Audit::everything_can_be_written() {
  return run("write everything", &Audit::write_everything);
}

Routine<> Audit::write_everything(Caller& caller) {
  Status status;
  // What dead callers left may take some seconds to lapse.
  for (int attempt = 0; attempt < kAttemptsToCommit; ++attempt) {
    status = co_await caller.transact(Work::kLockedTransaction, workload_.blocks);
    if (status.ok()) break;
  }
  for (const Block& block : workload_.blocks) {
    if (status.ok()) status = co_await caller.element(blocks::ElementOp::Kind::kFetchAdd, block);
  }
  co_return status;
}

bool Audit::replicas_agree() { return run("compare replicas", &Audit::compare_replicas); }

Routine<> Audit::compare_replicas(Caller& caller) {
  const auto snapshot = co_await until<store::Snapshot>([&](auto done) {
    caller.client().snapshot(scope_of(workload_.blocks, cluster_.map(), cluster_.map().last_tier()),
                             {}, std::nullopt, done);
  });
  if (!snapshot.ok()) co_return snapshot.status();
  for (const Block& block : workload_.blocks) {
    const GroupId group = block.group_in(cluster_.map());
    const blocks::Read read{group, snapshot->index.at(group), block.array, {{block.number, {}}}};
    std::map<NodeId, std::pair<blocks::Stamp, BlockValues>> copies;
    // The map is looked at afresh, as replicas may still be moving to even out the load.
    const auto unread = [&]() -> std::optional<NodeId> {
      for (const NodeId node : catalog::replicas_of(cluster_.map(), group)) {
        if (!copies.contains(node)) return node;
      }
      return std::nullopt;
    };
    const auto applied_by = [&](NodeId node) -> LogIndex {
      auto* server = cluster_.server(node);
      return server != nullptr ? server->host().applied_index(group) : 0;
    };
    LogIndex latest = 0;
    for (const NodeId node : cluster_.nodes()) latest = std::max(latest, applied_by(node));
    while (const auto node = unread()) {
      const bool was_behind = applied_by(*node) < latest;
      const auto reply = co_await until<blocks::Read::Reply>(
          [&](auto done) { net::call(caller.process(), {*node}, read, {}, done); });
      // That is what a replica says until it has applied the snapshot's index. One that is a whole
      // era behind can't tell that from a group that went back, and clients then ask another.
      if (reply.code() == Code::kNotLeader) continue;
      if (was_behind && reply.code() == Code::kSnapshotLost &&
          reply.status().message.find("has gone back") != std::string::npos)
        continue;
      if (!reply.ok()) co_return reply.status();
      const auto values = decode(reply->at(0));
      if (!values.ok()) co_return values.status();
      copies[*node] = {reply->at(0).stamp, *values};
    }
    std::set<std::pair<blocks::Stamp, BlockValues>> versions;
    for (const auto& [node, copy] : copies) versions.insert(copy);
    if (versions.size() > 1)
      ledger_.violate("the replicas of the block at cell {} differ", block.cell(0));
  }
  co_return Status{};
}

bool Audit::await_blobs_at_most(const std::vector<Block>& blocks) {
  return await("collect garbage", [&]() -> std::string {
    for (const NodeId node : cluster_.nodes()) {
      if (cluster_.server(node) == nullptr || catalog::find_member(cluster_.map(), node) == nullptr)
        continue;
      const auto holds = [&](GroupId group) {
        return std::ranges::count(catalog::replicas_of(cluster_.map(), group), node) > 0;
      };
      const std::uint64_t needed = std::ranges::count_if(
          blocks, [&](const Block& block) { return holds(block.group_in(cluster_.map())); });
      const blobs::NodeStatus status = cluster_.server(node)->status().blobs;
      for (const auto& [group, missing] : status.missing) {
        if (!holds(group))
          return fmt::format("node {} keeps blobs of group {}, which it has left", number(node),
                             number(group));
      }
      const std::uint64_t held = status.blobs_held;
      if (held > needed)
        return fmt::format("node {} holds {} blobs for {} blocks", number(node), held, needed);
    }
    return "";
  });
}

bool Audit::superseded_blobs_are_collected() {
  if (workload_.copies_unfinished > 0) world_.run_for(kUntilDraftsExpire);
  return run("remove scratch arrays", &Audit::remove_scratch_arrays) &&
         await_blobs_at_most(workload_.blocks);
}

Routine<> Audit::remove_scratch_arrays(Caller& caller) {
  for (std::uint32_t name = 0; name < kScratchNames; ++name)
    (void)co_await caller.remove_array(name);
  co_return co_await caller.remove_copies();
}

bool Audit::cluster_survives_disaster() {
  if (!cluster_recovers()) return false;
  for (const NodeId node : cluster_.nodes()) cluster_.crash(node, true);
  // Damage that the fragile node's log may still hide would make a second loss.
  if (!cluster_.lost(workload_.plan.fragile)) {
    has_emptied_a_disk_ = true;
    const bool damaged = workload_.plan.has(Fault::kCorruptSector);
    cluster_.disk(damaged ? workload_.plan.fragile : world_.random().pick(cluster_.nodes())).wipe();
  }
  for (const NodeId node : cluster_.nodes()) cluster_.start(node);
  return cluster_recovers();
}

bool Audit::removed_arrays_are_collected() {
  return run("remove the arrays", &Audit::remove_arrays) && await_blobs_at_most({});
}

Routine<> Audit::remove_arrays(Caller& caller) {
  for (const char* name : kArrayNames) {
    const auto existed =
        co_await until<bool>([&](auto done) { caller.client().remove(name, done); });
    if (!existed.ok()) co_return existed.status();
    if (!*existed) ledger_.violate("array {} was lost", name);
  }
  co_return co_await caller.remove_copies();
}

}  // namespace tarn::sim
