// The timings and bounds of data groups. None affects an answer, so tests may shrink any of them.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

#include "base/program_class.hpp"
#include "base/scheduler.hpp"

namespace tarn::blocks {

// Ages are counted in ticks and not read from a clock, so a node that was paused lets nothing lapse
// before it has heard the renewals that were waiting for it.
using Ticks = std::uint64_t;

struct ServiceOptions {
  Duration tick = std::chrono::milliseconds(500);
  Ticks grace = 4;              // A superseded version is kept this long, leased or not.
  Ticks lease = 6;              // For locks and prepared transactions.
  Ticks snapshot_lease = 1200;  // Or only `lease`, once the disk is full.
  Ticks upload_lease = 30;      // For staged writes and blobs, which are in nobody's way.
  Ticks hold_limit = 10;        // For a brief lock, and a prepared transaction if others wait.
  Ticks resolve_after = 4;      // The recording group then resolves a commit itself.
  Ticks ticks_per_hour = 7200;  // Sessions last a day, and unused names a week, of such hours.

  // The grace covers no more than this many log entries.
  std::uint64_t grace_entries = 100'000;
  Duration prepare_patience = std::chrono::milliseconds(250);
  // How often a waiting prepare checks whether it might be in a deadlock, and should give way.
  Duration give_way_after = std::chrono::milliseconds(10);
  // Later transactions may pass a request until it has waited this long.
  Duration overtake_for = std::chrono::milliseconds(50);
  std::size_t max_waiters = 4096;  // In each group, behind locks; and as many again in all.
  // For each user's snapshots on a node. Each takes one for a group or a run of arrays' IDs.
  std::size_t lease_room = std::size_t{1} << 20;

  // A patch is folded once it holds this many elements, and a 32nd of its block. The fullest are
  // also folded while a group's patches hold more than `patch_budget` elements in all.
  std::size_t fold_after = 256;
  std::size_t patch_budget = std::size_t{1} << 19;
  std::uint64_t cloned_at_once = 8192;  // Blocks, in one log entry.

  std::size_t cache_bytes = std::size_t{32} << 20;     // Of decoded blocks, on each node.
  std::size_t loading_bytes = std::size_t{512} << 20;  // Of blobs being read, on each node.

  // It changes whenever a user may have lost a right. Requests that are waiting then get
  // kNotLeader.
  std::function<std::uint64_t()> rights_version = [] { return 0; };
  // The highest that a user's clients may claim.
  std::function<ProgramClass(const std::string& user)> highest_class = [](const std::string&) {
    return ProgramClass::kNormal;
  };
};

}  // namespace tarn::blocks
