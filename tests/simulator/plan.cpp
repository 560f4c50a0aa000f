#include "simulator/plan.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>

#include "simulator/dataset.hpp"

namespace tarn::sim {

using namespace std::chrono_literals;

namespace {

constexpr std::array kGentleFaults{
    Fault::kCrash,         Fault::kCrashInMidWrite, Fault::kPause,
    Fault::kIsolate,       Fault::kSlowDisk,        Fault::kFailedSync,
    Fault::kCorruptSector, Fault::kEmptyDisk,       Fault::kRolledBackDisk,
    Fault::kChangeMembers, Fault::kKillCaller,      Fault::kKillCallerInMidCommit};

// About half of the kinds, each from one to three times.
template <class Kind>
std::vector<Kind> some_of(Random& random) {
  std::vector<Kind> kinds;
  while (kinds.empty()) {
    for (int kind = 0; kind < static_cast<int>(Kind::kCount); ++kind) {
      if (random.chance(0.5))
        kinds.insert(kinds.end(), random.between(1, 3), static_cast<Kind>(kind));
    }
  }
  return kinds;
}

std::size_t power_of_two(Random& random, unsigned low, unsigned high) {
  return std::size_t{1} << random.between(low, high);
}

// Limits that a few hundred small operations reach again and again.
server::ServerOptions shrunken_options(Random& random) {
  server::ServerOptions options;
  options.replication.snapshot_after_bytes = power_of_two(random, 8, 14);
  options.replication.snapshot_chunk_bytes = power_of_two(random, 8, 13);
  options.replication.append_bytes = power_of_two(random, 6, 13);
  options.replication.window_bytes = options.replication.append_bytes * random.between(1, 8);
  options.replication.linger = random.between(100us, 20ms);
  options.replication.segment_bytes = power_of_two(random, 14, 18);
  options.blobs.lag_bytes = power_of_two(random, 6, 20);
  options.blobs.repair_delay = random.between(100ms, 2s);
  options.blobs.scrub_rest = random.between(2s, 6s);
  options.blocks.grace = random.between(2, 4);
  options.blocks.snapshot_lease = random.between(6, 60);
  options.blocks.upload_lease = random.between(6, 12);
  options.blocks.fold_after = random.between(1, kBlockElements + 1);
  options.blocks.cloned_at_once = random.between(1, 2);
  options.catalog.keep_deleted = 20s;
  options.blocks.cache_bytes = power_of_two(random, 5, 12);
  return options;
}

}  // namespace

std::string name_of(Fault fault) {
  constexpr std::array kNames{"crash",
                              "crash in mid-write",
                              "power cut",
                              "pause",
                              "isolation",
                              "one-way cut",
                              "partition",
                              "sleeping leader",
                              "lossy network",
                              "steady clock jump",
                              "wall clock jump",
                              "slow disk",
                              "full disk",
                              "failed sync",
                              "corrupt sector",
                              "empty disk",
                              "rolled-back disk",
                              "lost node",
                              "change of members",
                              "killed caller",
                              "caller killed in mid-commit",
                              "paused caller"};
  static_assert(kNames.size() == static_cast<std::size_t>(Fault::kCount));
  return kNames.at(static_cast<std::size_t>(fault));
}

bool loses_data(Fault fault) {
  return fault == Fault::kCorruptSector || fault == Fault::kEmptyDisk ||
         fault == Fault::kRolledBackDisk || fault == Fault::kLostNode;
}

bool Plan::has(Fault fault) const { return std::ranges::count(faults, fault) > 0; }

Plan make_plan(Random& random) {
  Plan plan;
  plan.nodes = random.chance(0.5) ? 3 : random.between(4, 5);
  plan.callers = random.between(2, 6);
  plan.blocks_per_array = random.between(1, 4);
  plan.fragile = static_cast<NodeId>(random.below(plan.nodes));
  plan.gentle = random.chance(0.15);
  plan.faults = some_of<Fault>(random);
  if (plan.gentle) {
    std::erase_if(plan.faults,
                  [](Fault fault) { return std::ranges::count(kGentleFaults, fault) == 0; });
  }
  if (plan.gentle && random.chance(0.15)) plan.faults.clear();
  plan.work = some_of<Work>(random);
  plan.length = random.between(5s, 20s);
  plan.between_faults = random.between(200ms, 2s);
  plan.between_operations = random.between(10ms, 150ms);
  plan.latency = random.between(50us, random.chance(0.3) ? 5ms : 500us);
  plan.disk_delay = random.between(100us, random.chance(0.4) ? 10ms : 1ms);
  plan.server = shrunken_options(random);
  if (plan.nodes > 3 && random.chance(0.6))
    plan.server.catalog.repair_after = random.between(1s, 5s);
  if (!plan.gentle) plan.client.deadline = random.between(300ms, 4s);
  if (!plan.gentle && random.chance(0.15)) {
    plan.server.blocks.ticks_per_hour = 1;
    plan.length += 15s;
    // Names are promised for only a week of such hours.
    std::ranges::replace(plan.work, Work::kNamedTransaction, Work::kTransaction);
    std::ranges::replace(plan.work, Work::kAskAboutName, Work::kFetchAdd);
  }
  plan.replaces_disks = !plan.gentle && random.chance(0.12);
  if (plan.replaces_disks) std::erase_if(plan.faults, loses_data);
  plan.server.catalog.split_after.reset();
  if (random.chance(0.3)) plan.server.catalog.split_after = random.between(0ms, 500ms);
  if (random.chance(0.5)) plan.arrays_in_part = random.chance(0.7) ? 1 : 2;
  return plan;
}

std::string describe(const Plan& plan) {
  using std::chrono::duration_cast;
  std::string text = fmt::format(
      "{} nodes (node {} is fragile), {} callers with a deadline of {}, repair after {}, {} of {} "
      "faults:",
      plan.nodes, number(plan.fragile), plan.callers,
      duration_cast<std::chrono::milliseconds>(plan.client.deadline),
      duration_cast<std::chrono::seconds>(plan.server.catalog.repair_after),
      duration_cast<std::chrono::seconds>(plan.length), plan.gentle ? "gentle" : "harsh");
  for (const Fault fault : plan.faults) text += fmt::format(" {};", name_of(fault));
  if (plan.grows()) text += " growth;";
  if (plan.replaces_disks) text += " disks replaced in turn;";
  return text;
}

}  // namespace tarn::sim
