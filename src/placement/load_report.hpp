// What the workers of a running loop have counted and measured, and the plan that answers it.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::placement {

// The block that some iterations need, and whether they need it for an `on`.
struct BlockRef {
  std::uint32_t slot = 0;
  std::uint32_t block = 0;
  bool calls = false;
  TARN_FIELDS(slot, block, calls)

  auto operator<=>(const BlockRef&) const = default;
};

struct Demand {
  NodeId owner{};
  std::uint32_t block_bytes = 0;
  float iterations = 0;
  float per_sampled =
      0;  // The iterations that each one of a sample stands for. 0 if all were counted.
  GroupId group{};
  float blocks_in_group = 1;
  TARN_FIELDS(owner, block_bytes, iterations, per_sampled, group, blocks_in_group)
};

using Demands = std::map<BlockRef, Demand>;

// So far in a launch. The time is the threads', without their waits.
struct TimedWork {
  double count = 0;
  double ns = 0;
  TARN_FIELDS(count, ns)
};

// Times are by the clock, and for the worker as a whole. Each is 0 while it is not known.
struct WorkerLoad {
  NodeId node{};
  std::uint32_t threads = 0;
  bool is_busy = false;
  bool is_scouting = false;
  bool is_paced = false;             // It reads its blocks from the disk, in sweeps,
  bool awaits_sweep = false;         // and has work for the next.
  std::uint64_t delivered = 0;       // How often work that it sent has reached another worker.
  float held_ns = 0;                 // From the plan's arrival to this count.
  std::int64_t iterations_left = 0;  // That have not started.
  float iteration_ns = 0;
  float iteration_cpu_ns = 0;
  float iteration_bytes = 0;  // Of the blocks that they read.
  float opening_ns = 0;       // What each adds by opening those, which a loan doesn't spare it.
  std::int64_t records = 0;   // That wait here.
  float record_ns = 0;
  float part_bytes = 0;  // What a call reads.
  float ns_per_byte = 0;
  Demands longest_queues;
  TimedWork run;  // Records.
  // These are for all of a convoy's loops.
  bool may_help = false;  // Its main sweep has ended, and it has no other worker's ranges.
  // A range with very many records counts as several, and is given in parts.
  std::uint32_t ranges_ahead = 0;  // Of blocks that its sweep has not begun, and others can read.
  float range_ns = 0;              // In this sweep so far.
  TARN_FIELDS(node, threads, is_busy, is_scouting, is_paced, awaits_sweep, delivered, held_ns,
              iterations_left, iteration_ns, iteration_cpu_ns, iteration_bytes, opening_ns, records,
              record_ns, part_bytes, ns_per_byte, longest_queues, run, may_help, ranges_ahead,
              range_ns)
};

struct LoadReport {
  std::vector<WorkerLoad> workers;  // Those that finished with no exchange of work are left out.
  Demands forecast;                 // From samples of the iterations that are being scouted.
  TARN_FIELDS(workers, forecast)

  void add(LoadReport other) {
    std::move(other.workers.begin(), other.workers.end(), std::back_inserter(workers));
    for (const auto& [block, demand] : other.forecast)
      if (const auto [known, is_new] = forecast.emplace(block, demand); !is_new)
        known->second.iterations += demand.iterations;
  }
};

// How the worker that runs an iteration gets at its block. One that has been handed the block
// queues its iterations as the home would.
enum class Access : std::uint8_t { kAtHome, kOnCopy, kFetching };

struct Transfer {
  BlockRef block;
  NodeId from{};
  NodeId to{};
  Access access = Access::kOnCopy;
  float amount = 0;
  TARN_FIELDS(block, from, to, access, amount)
};

// An owner's blocks of one array in one group.
struct BlockGroup {
  std::uint32_t slot = 0;
  GroupId group{};
  NodeId owner{};
  bool calls = false;
  TARN_FIELDS(slot, group, owner, calls)

  auto operator<=>(const BlockGroup&) const = default;
};

// Gives a worker all the iterations of a fraction of the blocks, which a hash picks.
struct Handover {
  BlockGroup blocks;
  NodeId to{};
  bool fetches = false;
  float fraction = 0;
  TARN_FIELDS(blocks, to, fetches, fraction)
};

// The worker gives the last range of its sweep to another, for all of a convoy's loops.
struct Help {
  NodeId from{};
  NodeId to{};
  TARN_FIELDS(from, to)
};

struct Plan {
  std::uint32_t wave = 0;
  std::uint32_t sweep = 0;      // How many sweeps of the disk a worker may have begun.
  bool has_iterations = false;  // Some worker's queues still hold iterations.
  // A worker that would be idle begins a sweep by itself, unless it has made so many passes over
  // its blocks since it last had leave.
  std::uint8_t passes = 0;
  std::int64_t budget_ns = 0;       // A worker that is still busy answers after this long.
  std::int64_t left_ns = 0;         // Of the work that the busiest worker has in hand.
  bool has_routes = false;          // If so, they replace the earlier ones.
  bool is_routed = false;           // By most workers' samples, so no scout need wait for its own.
  std::vector<Transfer> routes;     // Of records to come. An amount is a fraction of the block's.
  std::vector<Transfer> moves;      // Of that many records that wait.
  std::vector<Transfer> loans;      // Of that many iterations that have not started.
  std::vector<Handover> handovers;  // Go with the routes, and apply to blocks that have none.
  std::vector<Help> helps;
  TARN_FIELDS(wave, sweep, has_iterations, passes, budget_ns, left_ns, has_routes, is_routed,
              routes, moves, loans, handovers, helps)
};

}  // namespace tarn::placement
