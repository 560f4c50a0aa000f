// What one seed's run looks like. Each run leaves out some faults and some kinds of work, so that
// the rest happen often enough to meet.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/thresholds.hpp"
#include "simworld/random.hpp"
#include "store/client/client.hpp"
#include "store/server/server.hpp"

namespace tarn::sim {

enum class Fault : std::uint8_t {
  kCrash,
  kCrashInMidWrite,
  kPowerCut,  // Of every node.
  kPause,
  kIsolate,
  kCutOneWay,
  kPartition,
  kSleepingLeader,  // It wakes, cut off with some callers, and still believes that it leads.
  kLossyNetwork,
  kSteadyClockJump,
  kWallClockJump,
  kSlowDisk,
  kFullDisk,
  kFailedSync,
  kCorruptSector,
  kEmptyDisk,
  kRolledBackDisk,
  kLostNode,
  kChangeMembers,
  kKillCaller,
  kKillCallerInMidCommit,
  kPauseCaller,
  kCount,
};

enum class Work : std::uint8_t {
  kRead,
  kWrite,
  kFetchAdd,
  kCompareExchange,
  kSnapshot,
  kTransaction,
  kLockedTransaction,
  kNamedTransaction,
  kOverlappedTransactions,
  kAskAboutName,
  kCatalog,
  kCopy,
  kCount,
};

std::string name_of(Fault fault);
// Whether it takes away what a disk had synced.
bool loses_data(Fault fault);

struct Plan {
  std::uint32_t nodes = 3;
  std::uint32_t callers = 1;
  std::uint32_t blocks_per_array = 1;
  // The one node whose disk may lose what it synced. No promise covers two.
  NodeId fragile{};
  // Faults strike one node at a time and leave a majority, so callers may get no error but a
  // conflict.
  bool gentle = false;
  // Beside the faults, an operator empties one disk after another. No fault then loses data.
  bool replaces_disks = false;
  std::vector<Fault> faults;  // Repeats make one likelier.
  std::vector<Work> work;
  Duration length{};  // Of the time under faults.
  Duration between_faults{};
  Duration between_operations{};
  Duration latency{};
  Duration disk_delay{};
  std::int64_t arrays_in_part = threshold(Threshold::kArraysInSnapshotPart);
  server::ServerOptions server;
  store::ClientOptions client;

  bool has(Fault fault) const;
  // Whether nodes are added beside the faults, and groups split.
  bool grows() const { return server.catalog.split_after.has_value(); }
  // Whether an hour is one tick, so that sessions expire within the run.
  bool has_short_hours() const { return server.blocks.ticks_per_hour == 1; }
  bool lets_sessions_expire() const { return has_short_hours() || has(Fault::kWallClockJump); }
};

Plan make_plan(Random& random);
std::string describe(const Plan& plan);

}  // namespace tarn::sim
