#include "simulator/restore_drill.hpp"

#include "store/server/mark.hpp"
#include "store/server/origin.hpp"

namespace tarn::sim {

using namespace std::chrono_literals;

RestoreDrill::RestoreDrill(Workload& workload, Cluster& cluster, Audit& audit)
    : workload_(workload),
      world_(workload.world),
      random_(world_.random()),
      ledger_(workload.ledger),
      cluster_(cluster),
      audit_(audit) {}

bool RestoreDrill::run_perhaps() {
  if (cluster_.lost(workload_.plan.fragile) || !random_.chance(0.2)) return true;
  return audit_.cluster_recovers() && (random_.chance(0.5) ? start_on_copies() : adopt_backup()) &&
         audit_.cluster_recovers() && audit_.everything_can_be_read() &&
         audit_.everything_can_be_written();
}

bool RestoreDrill::start_on_copies() {
  ledger_.reach("drill: copies that are not adopted");
  const Backup old = back_up();
  start_fitfully(old);
  if (!audit_.cluster_recovers() || !audit_.everything_can_be_written() ||
      !audit_.cluster_recovers())
    return false;

  const Backup own = back_up();
  const NodeId spared = random_.pick(cluster_.nodes());
  const bool spares_one = random_.chance(0.5);
  const double chance_of_empty = static_cast<double>(random_.below(4)) / 3;
  for (const auto& [node, store] : own.stores) {
    if (spares_one && node == spared) continue;
    const bool is_empty = !old.stores.contains(node) || random_.chance(chance_of_empty);
    cluster_.disk(node).restore_copy(is_empty ? Disk::Image{} : old.stores.at(node).first);
  }
  start_fitfully(own);
  expect_none_to_serve(own, 3s);

  for (const auto& [node, store] : own.stores) {
    cluster_.crash(node, true);
    cluster_.disk(node).restore_original(store.first, store.second);
  }
  start_fitfully(own);
  return !ledger_.violation();
}

bool RestoreDrill::adopt_backup() {
  ledger_.reach("drill: backup adopted");
  if (!share(std::nullopt)) return false;
  const Backup backup = back_up();
  start_fitfully(backup);
  if (!audit_.cluster_recovers() || !leave_a_future()) return false;

  for (const NodeId node : cluster_.nodes()) {
    cluster_.crash(node, true);
    if (!backup.stores.contains(node)) cluster_.retire(node);
  }
  const replication::FoundingId founding{random_.between(2, UINT32_MAX)};
  for (const auto& [node, store] : backup.stores) {
    Disk& disk = cluster_.disk(node);
    disk.restore_copy(store.first);
    const server::Mark mark(disk, workload_.plan.server.cluster, node);
    TARN_CHECK(mark.write({server::Allegiance::Stage::kMember, founding}).ok());
    // One store is lost, or is a copy of the adopted one.
    if (node != workload_.plan.fragile || random_.chance(0.4)) {
      TARN_CHECK(server::make_original(disk).ok());
    } else if (random_.chance(0.5)) {
      disk.wipe();
    }
  }
  const bool ends_shares = random_.chance(0.7);
  cluster_.adopt(founding, ends_shares);
  cluster_.take_map_back(backup.map);
  start_fitfully(backup);
  if (!audit_.cluster_recovers() || !share(!ends_shares)) return false;
  start_fitfully(backup);
  return audit_.cluster_recovers() && share(true);
}

bool RestoreDrill::share(std::optional<bool> was_shared) {
  const std::string name = kArrayNames[0];
  Process& process = world_.start_client("");
  store::Client& client = cluster_.make_client(process);
  Status status = world_.await([&](auto done) { client.connect(done); }).status();
  if (status.ok() && was_shared) {
    const auto array =
        world_.await<catalog::ArrayInfo>([&](auto done) { client.open(name, done); });
    status = array.status();
    if (array.ok() && array->shares.contains(kEverybody) != *was_shared)
      ledger_.violate("a share must end at an adoption that is to end it, and only then");
  }
  if (status.ok()) {
    status = world_.await([&](auto done) { client.share(name, kEverybody, Right::read, done); })
                 .status();
  }
  if (!status.ok()) ledger_.violate("with no faults left: {}", status.message);
  process.crash();
  return !ledger_.violation();
}

RestoreDrill::Backup RestoreDrill::back_up() {
  Backup backup{cluster_.map()};
  for (const NodeId node : cluster_.nodes()) cluster_.crash(node, true);
  for (const catalog::Member& member : backup.map.members) {
    const Disk& disk = cluster_.disk(member.id);
    backup.stores[member.id] = {disk.image(), disk.origin()};
  }
  return backup;
}

bool RestoreDrill::leave_a_future() {
  Process& process = world_.start_client("");
  store::Client& client = cluster_.make_client(process);
  Status status = world_.await([&](auto done) { client.connect(done); }).status();
  for (const Block& block : workload_.blocks) {
    const blocks::ElementOp write{.kind = blocks::ElementOp::Kind::kWrite,
                                  .array = block.array,
                                  .shape = kShape,
                                  .block = block.number,
                                  .operand = UINT64_MAX / 3,
                                  .handle = {kBlockElements}};
    if (status.ok())
      status = world_
                   .await<blocks::Bits>([&](auto done) {
                     client.element(block.group_in(cluster_.map()), write, done);
                   })
                   .status();
  }
  for (std::uint64_t left = random_.below(3); left > 0 && status.ok(); --left) {
    const catalog::Member added = cluster_.add_machine();
    cluster_.start(added.id);
    status = world_.await([&](auto done) { client.change_members(added, {}, done); }).status();
  }
  if (!status.ok()) ledger_.violate("with no faults left: {}", status.message);
  world_.run_for(random_.between(0s, 3s));
  process.crash();
  return !ledger_.violation();
}

void RestoreDrill::start_fitfully(const Backup& backup) {
  for (std::uint64_t left = random_.below(8); left > 0; --left) {
    const NodeId node = random_.pick(backup.map.members).id;
    world_.node(node) == nullptr ? cluster_.start(node) : cluster_.crash(node, random_.chance(0.5));
    world_.run_for(random_.between(0s, 300ms));
  }
  for (const auto& [node, store] : backup.stores) cluster_.start(node);
}

void RestoreDrill::expect_none_to_serve(const Backup& backup, Duration span) {
  world_.run_for(span);
  for (const auto& [node, store] : backup.stores) {
    if (cluster_.server(node) == nullptr) continue;
    for (const auto& replica : cluster_.server(node)->host().status()) {
      if (replica.role == replication::Role::kRecovering) continue;
      ledger_.violate("node {} has resumed {} from copies and empty folders", number(node),
                      name_of(replica.group));
    }
  }
}

}  // namespace tarn::sim
