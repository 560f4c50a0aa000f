#include "simulator/nemesis.hpp"

#include <algorithm>

#include "store/blocks/protocol.hpp"
#include "store/blocks/split.hpp"
#include "store/catalog/protocol.hpp"

namespace tarn::sim {

using namespace std::chrono_literals;

namespace {

// Past the life of a session, and short of the week for which a call's name is remembered.
constexpr std::chrono::seconds kLargestClockError = 50h;

constexpr std::size_t kMostNodesAdded = 2;

bool is_part_of_split(net::Method method) {
  return method == blocks::Divide::kMethod || method == blocks::ReadLayouts::kMethod;
}

bool is_part_of_commit(net::Method method) {
  return method == blocks::Prepare::kMethod || method == blocks::Decide::kMethod ||
         method == blocks::Resolve::kMethod || method == blocks::CommitAlone::kMethod;
}

}  // namespace

Nemesis::Nemesis(Workload& workload, Cluster& cluster)
    : workload_(workload),
      world_(workload.world),
      random_(world_.random()),
      plan_(workload.plan),
      cluster_(cluster) {}

void Nemesis::start() {
  start_callers();
  if (!plan_.faults.empty()) strike_again();
  for (auto left = plan_.grows() ? random_.between(1, 2) : 0; left > 0; --left)
    world_.after(random_.between(0s, plan_.length * 3 / 4), [this] { set_stage_and_grow(); });
}

void Nemesis::heal() {
  spdlog::info("all faults end");
  healed_ = true;
  while (!undos_.empty()) undos_.extract(undos_.begin()).mapped()();
  world_.network().heal();
}

void Nemesis::strike_again() {
  // Faults that come close together find the most.
  const Duration gap = random_.chance(0.3) ? 50ms : 2 * plan_.between_faults;
  world_.after(random_.between(0s, gap), [this] {
    if (healed_) return;
    if (plan_.has(Fault::kRolledBackDisk)) backups_.push_back(cluster_.disk(plan_.fragile).image());
    if (!plan_.gentle || (undos_.empty() && cluster_.ailment().empty()))
      strike(random_.pick(plan_.faults));
    strike_again();
  });
}

void Nemesis::strike(Fault fault) {
  was_calm_at_growth_ = false;
  workload_.ledger.reach("fault: " + name_of(fault));
  const NodeId node = loses_data(fault) ? plan_.fragile : choose_victim();
  spdlog::info("FAULT: {} (node {})", name_of(fault), number(node));
  strike_node(fault, node);
  strike_disk(fault, node);
  strike_network(fault, node);
  strike_caller(fault);
  if (fault == Fault::kChangeMembers) change_members();
}

void Nemesis::strike_node(Fault fault, NodeId node) {
  Process* const process = world_.node(node);
  switch (fault) {
    case Fault::kCrash:
      cluster_.crash(node, random_.chance(0.7));
      return restart_later(node);
    case Fault::kPowerCut:
      for (const NodeId each : cluster_.nodes()) {
        cluster_.crash(each, true);
        restart_later(each);
      }
      return;
    case Fault::kLostNode:
      if (plan_.server.catalog.repair_after < plan_.length) cluster_.lose(node);
      return;
    case Fault::kPause:
      if (process != nullptr) pause(*process);
      return;
    case Fault::kSlowDisk:
      if (process == nullptr) return;
      process->slow_down(random_.between(10ms, 1s));
      process->world().avoided.insert(node);
      return later([process, node] {
        process->slow_down({});
        process->world().avoided.erase(node);
      });
    case Fault::kSteadyClockJump: {
      Process* const target = random_.chance(0.7) ? process : &random_.pick(callers_)->process();
      if (target != nullptr)
        target->jump_steady_clock(random_.between(0s, random_.chance(0.2) ? 2h : 5s));
      return;
    }
    case Fault::kWallClockJump: {
      const auto error =
          std::chrono::seconds(random_.below(2 * kLargestClockError.count())) - kLargestClockError;
      if (random_.chance(0.3)) {
        Process& caller = random_.pick(callers_)->process();
        caller.jump_wall_clock(error);
        return later([&caller, error] { caller.jump_wall_clock(-error); });
      }
      const std::vector<NodeId> nodes = random_.chance(0.5) ? cluster_.nodes() : std::vector{node};
      for (const NodeId one : nodes) cluster_.set_wall_clock_error(one, error);
      return later([this, nodes] {
        for (const NodeId one : nodes) cluster_.set_wall_clock_error(one, 0s);
      });
    }
    default:
      return;
  }
}

void Nemesis::strike_disk(Fault fault, NodeId node) {
  Disk& disk = cluster_.disk(node);
  const auto restart_if_failed = [this, node, &disk] {
    if (!disk.failed()) return disk.restart();
    cluster_.crash(node, random_.chance(0.7));
    cluster_.start(node);
  };
  switch (fault) {
    case Fault::kCrashInMidWrite:
      disk.stop_after(random_.below(12), [this, node] {
        if (Process* const process = world_.node(node)) process->pause();
      });
      return later(restart_if_failed);
    case Fault::kFailedSync:
      disk.fail_next_sync();
      return later(restart_if_failed);
    case Fault::kFullDisk:
      disk.set_capacity(disk.bytes_stored() + random_.below(4) * storage::kPageSize);
      return later([&disk] { disk.unlimit_capacity(); });
    case Fault::kCorruptSector:
      disk.corrupt();
      // Most of a log is only ever read by a restart.
      if (random_.chance(0.5)) strike_node(Fault::kCrash, node);
      return;
    case Fault::kEmptyDisk:
    case Fault::kRolledBackDisk:
      cluster_.crash(node, true);
      if (fault == Fault::kEmptyDisk) {
        disk.wipe();
      } else if (random_.chance(1.0 / 3)) {
        workload_.ledger.reach("fault: disk rolled back by copying");
        disk.restore_copy(random_.pick(backups_));
      } else {
        disk.restore(random_.pick(backups_));
      }
      return restart_later(node);
    default:
      return;
  }
}

void Nemesis::strike_network(Fault fault, NodeId node) {
  Network& network = world_.network();
  switch (fault) {
    case Fault::kIsolate:
      network.isolate(site_of(node));
      return later([&network, node] { network.rejoin(site_of(node)); });
    case Fault::kCutOneWay: {
      const bool outward = random_.chance(0.5);
      Links links(random_.between(1, 6));
      for (auto& link : links) {
        link = {site_of(node), choose_site()};
        if (!outward) std::swap(link.first, link.second);
      }
      return later(cut(links));
    }
    case Fault::kPartition:
      return later(cut(partition_round(node)));
    case Fault::kSleepingLeader:
      return put_to_sleep(node);
    case Fault::kLossyNetwork:
      network.loss = 0.3 * random_.fraction();
      network.duplication = 0.3 * random_.fraction();
      network.straggling = 0.1 * random_.fraction();
      return later([&network] { network.loss = network.duplication = network.straggling = 0; });
    default:
      return;
  }
}

Task Nemesis::cut(const Links& links) {
  for (const auto& [from, to] : links) world_.network().cut(from, to);
  return [this, links] {
    for (const auto& [from, to] : links) world_.network().mend(from, to);
  };
}

// The callers on neither side reach both, and so can ask a deposed leader.
Nemesis::Links Nemesis::partition_round(NodeId node) {
  std::vector<Site> near{site_of(node)};
  std::vector<Site> far;
  for (const NodeId other : cluster_.nodes()) {
    if (other != node) (random_.chance(0.15) ? near : far).push_back(site_of(other));
  }
  for (Caller* caller : callers_) {
    if (random_.chance(0.7)) (random_.chance(0.5) ? near : far).push_back(caller->process().site());
  }
  Links links;
  for (const Site a : near) {
    for (const Site b : far) links.insert(links.end(), {{a, b}, {b, a}});
  }
  return links;
}

// One caller sleeps too, so that it doesn't learn of the new leader.
void Nemesis::put_to_sleep(NodeId node) {
  Process* const leader = world_.node(node);
  if (leader == nullptr) return;
  Process& caller = random_.pick(callers_)->process();
  Links links;
  for (const NodeId other : cluster_.nodes()) links.emplace_back(site_of(other), site_of(node));
  const Duration sleep = random_.between(1s, 3s);
  for (Process* const process : {leader, &caller}) {
    process->pause();
    later([process] { process->resume(); }, sleep);
  }
  later(cut(links), sleep + 1s);
}

void Nemesis::strike_caller(Fault fault) {
  if (fault == Fault::kKillCaller) kill_caller(random_.pick(callers_)->process());
  if (fault == Fault::kKillCallerInMidCommit) commit_messages_before_kill_ = random_.below(8);
  if (fault == Fault::kPauseCaller) pause(random_.pick(callers_)->process());
}

// Adds a node, drains one, or replaces one, as an operator would.
void Nemesis::change_members() {
  catalog::ChangeMembers change;
  if (cluster_.nodes().size() < plan_.nodes + kMostNodesAdded && random_.chance(0.7)) {
    change.add = cluster_.add_machine();
    cluster_.start(change.add->id);
  }
  // A lost node's replicas must be left somewhere to go.
  if ((change.add || !plan_.has(Fault::kLostNode)) && random_.chance(0.6)) {
    change.drain = random_.pick(cluster_.map().members).id;
  }
  if (change.add || change.drain) ask_for(change);
}

// Two states that a split must survive are too rare to be left to chance.
void Nemesis::set_stage_and_grow() {
  const std::uint64_t stage = plan_.gentle ? 0 : random_.below(4);
  if (stage == 1) {
    // Callers hear no replies, so they repeat after the split what was applied before it.
    Links links;
    for (const NodeId node : cluster_.nodes()) {
      for (Caller* caller : callers_) links.emplace_back(site_of(node), caller->process().site());
    }
    later(cut(links), random_.between(500ms, 3s));
  } else if (stage == 2) {
    // A voter returns without the latest blobs, and another fails as the split begins.
    const NodeId node = choose_victim();
    cluster_.crash(node, false);
    const auto go_on = [this, node] {
      cluster_.start(node);
      grow();
      crashes_as_split_begins_ = true;
    };
    return later(go_on, random_.between(1s, 3s));
  }
  grow();
}

void Nemesis::grow() {
  const bool is_calm = undos_.empty() && cluster_.ailment().empty();
  if (healed_ || cluster_.nodes().size() >= plan_.nodes + kMostNodesAdded) return;
  if (plan_.gentle && !is_calm) return world_.after(200ms, [this] { grow(); });
  was_calm_at_growth_ = is_calm;
  const catalog::Member added = cluster_.add_machine();
  spdlog::info("node {} is added", number(added.id));
  cluster_.start(added.id);
  ask_for({.add = added});
  if (!plan_.faults.empty()) split_messages_before_fault_ = random_.below(16);
}

// A split takes a few messages and syncs, and the fault comes after any of them.
void Nemesis::strike_in_mid_split(NodeId node) {
  if (healed_ || (plan_.gentle && !was_calm_at_growth_)) return;
  was_calm_at_growth_ = false;
  workload_.ledger.reach("fault in mid-split");
  if (!plan_.gentle && random_.chance(0.3)) split_messages_before_fault_ = random_.below(4);
  if (plan_.has(Fault::kRolledBackDisk)) backups_.push_back(cluster_.disk(plan_.fragile).image());
  if (random_.chance(0.5)) return strike(random_.pick(plan_.faults));
  spdlog::info("FAULT: crash in mid-split (node {})", number(node));
  strike_node(Fault::kCrash, random_.chance(0.6) ? node : choose_victim());
}

void Nemesis::ask_for(const catalog::ChangeMembers& change) {
  Process& process = world_.start_client("");
  auto& client = cluster_.make_client(process);
  client.connect([&client, change](const Result<Nothing>& connected) {
    if (connected.ok()) client.change_members(change.add, change.drain, [](const auto&) {});
  });
  // So that the members stop changing when the faults do.
  later([&process] { process.crash(); });
}

void Nemesis::on_request(Process& sender, const net::Request& request) {
  if (is_part_of_split(request.method) && std::exchange(crashes_as_split_begins_, false)) {
    world_.after({}, [this] {
      if (!healed_) strike_node(Fault::kCrash, random_.pick(cluster_.nodes()));
    });
  }
  if (split_messages_before_fault_ && is_part_of_split(request.method) &&
      (*split_messages_before_fault_)-- == 0) {
    split_messages_before_fault_.reset();
    world_.after(random_.between(0s, 6 * (plan_.latency + plan_.disk_delay)),
                 [this, node = request.to.node] { strike_in_mid_split(node); });
  }
  if (!commit_messages_before_kill_ || healed_ || !is_part_of_commit(request.method)) return;
  if ((*commit_messages_before_kill_)-- > 0) return;
  commit_messages_before_kill_.reset();
  world_.after({}, [this, &sender] { kill_caller(sender); });
}

// Mostly a node that leads some of the data in use.
NodeId Nemesis::choose_victim() {
  const NodeId node = random_.pick(cluster_.nodes());
  const server::Server* const server = cluster_.server(node);
  if (server == nullptr || random_.chance(0.5)) return node;
  return server->host()
      .leader_of(random_.pick(workload_.blocks).group_in(cluster_.map()))
      .value_or(node);
}

Site Nemesis::choose_site() {
  return random_.chance(0.6) ? site_of(random_.pick(cluster_.nodes()))
                             : random_.pick(callers_)->process().site();
}

void Nemesis::later(Task undo) {
  const Duration longest = random_.chance(0.3) ? 100ms : random_.chance(0.7) ? 2s : 8s;
  later(std::move(undo), random_.between(0s, longest));
}

void Nemesis::later(Task undo, Duration delay) {
  const std::uint64_t key = undos_made_++;
  undos_[key] = std::move(undo);
  world_.after(delay, [this, key] {
    if (auto due = undos_.extract(key)) due.mapped()();
  });
}

void Nemesis::restart_later(NodeId node) {
  later([this, node] { cluster_.start(node); });
}

void Nemesis::pause(Process& process) {
  process.pause();
  later([&process] {
    spdlog::info("the process at site {} resumes", number(process.site()));
    process.resume();
  });
}

void Nemesis::start_callers() {
  while (callers_.size() < plan_.callers) {
    Process& process = world_.start_client();
    auto& client = cluster_.make_client(process, plan_.client);
    do {
      auto& caller = process.make<Caller>(workload_, process, client, plan_.gentle);
      process.post([&caller] { caller.start(caller.work()); });
      callers_.push_back(&caller);
    } while (callers_.size() < plan_.callers && random_.chance(0.3));
  }
}

void Nemesis::kill_caller(Process& process) {
  const auto killed = std::erase_if(callers_, [&](Caller* caller) {
    if (&caller->process() == &process) spdlog::info("killed during {}", caller->activity());
    return &caller->process() == &process;
  });
  // A node that finishes a dead caller's commit sends the same messages, and is left alone.
  if (killed > 0) process.crash();
  start_callers();
}

}  // namespace tarn::sim
