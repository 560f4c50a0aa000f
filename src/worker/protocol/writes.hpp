// Writes on their way to their homes.
#pragma once

#include "worker/outcome.hpp"
#include "worker/protocol/launch_ref.hpp"

namespace tarn::worker {

// The caller's own writes.
struct Deliver {
  static constexpr net::Method kMethod = 604;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  LaunchRef launch;
  std::uint64_t id = 0;  // Random, so that a duplicate is known.
  std::vector<workspace::BlockWrites> writes;
  TARN_FIELDS(launch, id, writes)
  using Reply = Nothing;
};

std::size_t bytes_in(const workspace::BlockWrites& writes);

// Sorts writes into messages of bounded size for their homes, and notes in `outcome` what they
// touch. If one has no home, it says so there and gives no messages.
std::vector<std::pair<NodeId, Deliver>> address_writes(std::vector<workspace::BlockWrites> writes,
                                                       const workspace::Snapshot& snapshot,
                                                       LaunchRef launch, Outcome& outcome);

}  // namespace tarn::worker
