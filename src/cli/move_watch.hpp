// Notices that moves have come to rest, on nodes with no room or beside silent ones.
#pragma once

#include "cli/connection.hpp"
#include "store/catalog/records.hpp"

namespace tarn::cli {

class MoveWatch {
 public:
  explicit MoveWatch(Duration repair_after) : repair_after_(repair_after) {}

  // Call it again and again. It says on stderr which silent nodes the moves wait for, and fails
  // once they can't go on without the operator.
  Status check(Connection& connection, const catalog::ClusterMap& map);

 private:
  Duration repair_after_;
  Time next_look_{};
  std::uint64_t version_ = 0;  // Of the map.
  std::uint64_t copied_ = 0;
  std::uint64_t least_lacking_ = UINT64_MAX;                        // See catalog::room_lacking.
  std::pair<std::vector<NodeId>, std::vector<NodeId>> hindrances_;  // Full nodes, and silent ones.
  Time still_since_{};
  std::vector<NodeId> reported_;
};

}  // namespace tarn::cli
