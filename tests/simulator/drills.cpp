#include "simulator/drills.hpp"

#include <algorithm>

#include "store/catalog/placement.hpp"
#include "store/replication/membership.hpp"
#include "store/replication/stored.hpp"

namespace tarn::sim {

using namespace std::chrono_literals;

namespace {

constexpr Duration kAmpleDrillTime = 90s;

// A log that is opened while its node is down.
class OpenLog {
 public:
  OpenLog(World& world, Disk& disk, std::uint64_t segment_bytes)
      : world_(world),
        process_(world.start_client()),
        log_(process_.make<storage::Log>(process_, disk, segment_bytes, [](GroupId) {})),
        histories_(*world.await<storage::Log::Histories>([this](auto done) { log_.open(done); })) {}
  OpenLog(const OpenLog&) = delete;
  OpenLog& operator=(const OpenLog&) = delete;
  ~OpenLog() { process_.crash(); }

  std::vector<Buffer> catalogs_records() { return histories_[kCatalogGroup].records; }

  void replace_catalog(std::vector<Buffer> records) {
    if (records.empty())
      records.push_back(replication::encode_record(kCatalogGroup, replication::Tombstone{}).bytes);
    std::size_t saved = 0;
    for (const Buffer& record : records)
      log_.append({kCatalogGroup, &record == records.data(), record}, [&saved] { ++saved; });
    TARN_CHECK(world_.run_until([&] { return saved == records.size(); }, kAmpleDrillTime));
  }

 private:
  World& world_;
  Process& process_;
  storage::Log& log_;
  storage::Log::Histories histories_;
};

}  // namespace

Drills::Drills(Workload& workload, Cluster& cluster, Audit& audit)
    : workload_(workload),
      world_(workload.world),
      random_(world_.random()),
      ledger_(workload.ledger),
      cluster_(cluster),
      audit_(audit) {}

void Drills::interrupt_first_start() {
  if (!random_.chance(0.3)) return;
  ledger_.reach("drill: interrupted first start");
  const Duration step = 2 * (workload_.plan.latency + workload_.plan.disk_delay);
  for (std::uint64_t left = random_.between(1, 6); left > 0; --left) {
    for (const NodeId node : cluster_.nodes()) {
      if (random_.chance(0.85)) cluster_.start(node);
    }
    world_.run_for(random_.between(0s, random_.chance(0.2) ? Duration(400ms) : 12 * step));
    const bool all = random_.chance(0.5);
    for (const NodeId node : cluster_.nodes()) {
      if (all || random_.chance(0.3)) cluster_.crash(node, random_.chance(0.7));
    }
  }
}

bool Drills::run_some() {
  // Each restarts or fails nodes that the lost one would be needed for.
  if (cluster_.lost(workload_.plan.fragile)) return true;
  const std::uint64_t choice = random_.below(8);
  if (choice > 4) return true;
  const bool passed = audit_.cluster_recovers() && (choice == 0   ? start_on_wrong_folders()
                                                    : choice == 1 ? fail_during_swap()
                                                    : choice == 2 ? take_catalog_back()
                                                    : choice == 3 ? fail_during_split()
                                                                  : snapshot_in_parts());
  return passed && audit_.cluster_recovers() && audit_.everything_can_be_read();
}

bool Drills::start_on_wrong_folders() {
  ledger_.reach("drill: wrong folders");
  // A user would be stopped by the check of rights, which needs the real catalog.
  Process& process = world_.start_client("");
  auto& client = process.make<store::Client>(process, members(), store::ClientOptions{300ms});
  auto& reader = process.make<Caller>(workload_, process, client, false);
  reading_ = true;
  reader.start(keep_reading(reader));
  world_.run_for(200ms);

  const std::vector<NodeId> everyone = members();
  const std::vector<NodeId> victims =
      catalog::replicas_of(cluster_.map(), random_.pick(workload_.blocks).group_in(cluster_.map()));
  std::vector<NodeId> astray = random_.chance(0.5) ? everyone : victims;
  if (random_.chance(0.7)) cluster_.repeat_order();
  Images own;
  for (const NodeId node : astray) cluster_.crash(node, true);
  for (const NodeId node : astray) own[node] = cluster_.disk(node).image();
  for (const NodeId node : astray) restart_on(node, {}, false);
  world_.run_for(random_.between(100ms, 2s));
  // Each start begins a term, and the wrong folders do most harm once theirs is the higher.
  for (std::uint64_t left = random_.below(astray == everyone ? 12 : 2); left > 0; --left) {
    for (const NodeId node : astray) cluster_.crash(node, false);
    for (const NodeId node : astray) cluster_.start(node);
    world_.run_for(300ms);
  }

  astray = shuffled(astray);
  std::ranges::stable_sort(astray, {},
                           [&](NodeId node) { return replication::contains(victims, node); });
  for (const NodeId node : astray) {
    restart_on(node, own.at(node), true);
    world_.run_for(random_.between(0s, 1500ms));
  }
  reading_ = false;
  return audit_.callers_finish({&reader});
}

void Drills::restart_on(NodeId node, const Disk::Image& folder, bool own) {
  cluster_.crash(node, true);
  cluster_.disk(node).restore(folder);
  cluster_.set_on_own_folder(node, own);
  cluster_.start(node);
}

// Any error will do, but a value must be right.
Routine<> Drills::keep_reading(Caller& caller) {
  caller.expect_any_fault();
  const Status connected = co_await caller.connect();
  while (connected.ok() && reading_) {
    (void)co_await caller.element(blocks::ElementOp::Kind::kRead, random_.pick(workload_.blocks));
    (void)co_await sleep(caller.process(), 50ms);
  }
  co_return connected;
}

bool Drills::fail_during_swap() {
  const GroupId group = random_.pick(workload_.blocks).group_in(cluster_.map());
  const std::vector<NodeId> voters = catalog::replicas_of(cluster_.map(), group);
  const NodeId going = random_.pick(voters);
  catalog::Member heir = cluster_.add_machine();
  heir.rack = catalog::find_member(cluster_.map(), going)->rack;
  if (random_.chance(0.5)) heir.machine = catalog::find_member(cluster_.map(), going)->machine;
  cluster_.start(heir.id);

  // The steps are counted as the first voter that stays appends them.
  const NodeId witness = voters[voters[0] == going ? 1 : 0];
  const auto seen = [&] { return cluster_.server(witness)->host().members(group); };
  replication::Membership members = seen();
  if (!change_members(heir, going)) return false;
  const std::uint64_t steps = random_.below(5);
  for (std::uint64_t step = 0; step < steps; ++step) {
    if (!world_.run_until([&] { return seen() != members; }, 5s)) break;
    members = seen();
  }
  if (random_.chance(0.5)) world_.run_for(random_.between(0s, 4 * workload_.plan.disk_delay));
  ledger_.reach(members.swap.exists() ? "drill: failure in mid-swap"
                                      : "drill: failure near a swap");

  std::vector<NodeId> failed{random_.chance(0.2) ? heir.id : random_.pick(voters)};
  if (random_.chance(0.25)) failed = {going, heir.id};
  return do_without(failed);
}

bool Drills::do_without(const std::vector<NodeId>& failed) {
  for (const NodeId node : failed) cluster_.crash(node, true);
  audit_.set_operator_away(true);
  if (!world_.run_until([&] { return cluster_.map().splits.under_way.empty(); }, kAmpleDrillTime)) {
    ledger_.violate("a split never ended without {} nodes of one rack", failed.size());
    cluster_.log_status();
  }
  if (!audit_.everything_can_be_read() || !audit_.everything_can_be_written()) return false;
  // Damage that a log may still hide would make a second loss.
  if (!workload_.plan.has(Fault::kCorruptSector) && random_.chance(0.5)) {
    ledger_.reach("drill: failed nodes return empty");
    for (const NodeId node : failed) cluster_.disk(node).wipe();
  }
  for (const NodeId node : failed) cluster_.start(node);
  const bool has_recovered = audit_.cluster_recovers();
  audit_.set_operator_away(false);
  return has_recovered;
}

bool Drills::take_catalog_back() {
  ledger_.reach("drill: catalog goes back");
  if (members().size() == 3) {
    const catalog::Member added = cluster_.add_machine();
    cluster_.start(added.id);
    if (!change_members(added, std::nullopt)) return false;
    world_.run_for(2s);
    if (!audit_.cluster_recovers()) return false;
  }
  const std::vector<NodeId> nodes = members();
  const std::uint64_t segment_bytes = workload_.plan.server.replication.segment_bytes;
  for (const NodeId node : nodes) cluster_.crash(node, true);
  const catalog::ClusterMap before = cluster_.map();
  std::map<NodeId, std::vector<Buffer>> backups;
  for (const NodeId node : nodes)
    backups[node] = OpenLog(world_, cluster_.disk(node), segment_bytes).catalogs_records();
  for (const NodeId node : nodes) cluster_.start(node);

  cluster_.keep_drained_nodes();
  if (!audit_.cluster_recovers()) return false;
  const auto [lost_array, lost_user] = draw_ids();
  if (!change_members(std::nullopt, random_.pick(nodes)) || !audit_.cluster_recovers())
    return false;

  for (const NodeId node : nodes) cluster_.crash(node, true);
  for (const NodeId node : nodes)
    OpenLog(world_, cluster_.disk(node), segment_bytes).replace_catalog(backups.at(node));
  cluster_.take_map_back(before);
  for (const NodeId node : nodes) cluster_.start(node);
  if (!watch_voters(3s) || !audit_.cluster_recovers() || !accept_arrays()) return false;

  const auto [array, user] = draw_ids();
  if (array == lost_array) ledger_.violate("array {} was created twice", number(array));
  // A user's number has too few bits for a repeat to be a sign of anything.
  if (user.generation == lost_user.generation) ledger_.violate("a lost key was issued again");
  return !ledger_.violation();
}

// The nodes remember a later map, which proves the rollback.
bool Drills::accept_arrays() {
  store::Client& client = operators_client();
  const auto arrays =
      world_.await<std::vector<catalog::ArrayInfo>>([&](auto done) { client.list("", done); });
  Status status = arrays.status();
  for (std::size_t k = 0; status.ok() && k < arrays->size(); ++k) {
    const catalog::ArrayInfo& array = arrays->at(k);
    if (!array.doubt.exists()) ledger_.violate("{} is not in doubt after a rollback", array.name);
    status = world_.await<bool>([&](auto done) { client.accept(array, done); }).status();
  }
  if (status.ok()) status = world_.await([&](auto done) { client.spread_doubts(done); }).status();
  if (!status.ok()) ledger_.violate("with no faults left: {}", status.message);
  return !ledger_.violation();
}

std::pair<ArrayId, catalog::User> Drills::draw_ids() {
  store::Client& client = operators_client();
  const auto array = world_.await<catalog::ArrayInfo>(
      [&](auto done) { client.create(array_over(cluster_.map(), "drawn"), done); });
  const auto issued = world_.await([&](auto done) { client.change_user({.user = "drawn"}, done); });
  if (array.ok() && issued.ok()) return {array->id, cluster_.map().users.at("drawn")};
  ledger_.violate("with no faults left: {}{}", array.status().message, issued.status().message);
  return {};
}

// No node may give up a replica while the group's leader has it for a voter.
bool Drills::watch_voters(Duration span) {
  std::set<std::pair<NodeId, GroupId>> held;
  const auto check = [&](NodeId node, const replication::ReplicaStatus& replica) {
    held.emplace(node, replica.group);
    if (replica.role != replication::Role::kLeader) return;
    for (const NodeId voter : replica.members.voters) {
      if (!held.contains({voter, replica.group}) ||
          !cluster_.server(voter)->host().members(replica.group).voters.empty())
        continue;
      ledger_.violate("node {} dropped {}, of which it is a voter", number(voter),
                      name_of(replica.group));
    }
  };
  for (const Duration end = world_.now() + span; world_.now() < end && !ledger_.violation();) {
    world_.run_for(10ms);
    for (const NodeId node : members()) {
      if (cluster_.server(node) == nullptr) continue;
      for (const auto& replica : cluster_.server(node)->host().status()) {
        if (replica.last_index > 0) check(node, replica);
      }
    }
  }
  return !ledger_.violation();
}

std::vector<NodeId> Drills::members() const {
  std::vector<NodeId> nodes(cluster_.map().members.size());
  std::ranges::transform(cluster_.map().members, nodes.begin(), &catalog::Member::id);
  return nodes;
}

std::vector<NodeId> Drills::shuffled(std::vector<NodeId> nodes) {
  for (std::size_t left = nodes.size(); left > 1; --left)
    std::swap(nodes[left - 1], nodes[random_.below(left)]);
  return nodes;
}

store::Client& Drills::operators_client() {
  Process& process = world_.start_client("");
  auto& client = process.make<store::Client>(process, members());
  const auto connected = world_.await([&](auto done) { client.connect(done); });
  if (!connected.ok()) ledger_.violate("with no faults left: {}", connected.status().message);
  return client;
}

bool Drills::change_members(const std::optional<catalog::Member>& add,
                            std::optional<NodeId> drain) {
  store::Client& client = operators_client();
  if (ledger_.violation()) return false;
  const auto changed = world_.await([&](auto done) { client.change_members(add, drain, done); });
  if (!changed.ok()) ledger_.violate("with no faults left: {}", changed.status().message);
  return changed.ok();
}

}  // namespace tarn::sim
