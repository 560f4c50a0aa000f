// How the caller has a step's writes saved, and a workspace freed.
#pragma once

#include "history/part.hpp"
#include "store/client/client.hpp"
#include "worker/protocol/launch_ref.hpp"

namespace tarn::worker {

// Lets a loop's finished blocks be uploaded when they have to leave memory.
struct SavePlan {
  CallId transaction;      // That will save its step.
  bool ends_step = false;  // If not, only the blocks of a body that has the habit of writing last.
  TARN_FIELDS(transaction, ends_step)
};

// Uploads and stages what a step wrote to this home's blocks.
struct SaveStep {
  static constexpr net::Method kMethod = 605;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef after;  // Above the step's launches, and not above any later step's.
  std::uint32_t step = 0;
  CallId transaction;
  bool overlapped = false;  // The program runs on meanwhile.
  TARN_FIELDS(after, step, transaction, overlapped)
  struct Reply {
    std::map<GroupId, store::Staged> staged;
    blocks::BlockSets depends_on;
    std::vector<history::Part> parts;
    std::uint64_t writes_arrived = 0;  // As Outcome::writes_sent counts them.
    TARN_FIELDS(staged, depends_on, parts, writes_arrived)
  };
};

// The reply comes once the workspace's memory and disk are free.
struct CloseWorkspace {
  static constexpr net::Method kMethod = 606;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t workspace = 0;
  TARN_FIELDS(workspace)
  using Reply = Nothing;
};

// Whether the worker's disk is too full for it to spill anything.
struct IsDiskFull {
  static constexpr net::Method kMethod = 643;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  TARN_FIELDS()
};

}  // namespace tarn::worker
