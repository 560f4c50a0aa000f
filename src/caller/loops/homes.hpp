// Where a workspace's groups and single calls go, given what the program knows of the nodes.
#pragma once

#include "caller/loops/program.hpp"
#include "placement/slices.hpp"

namespace tarn::loops {

struct ChosenHomes {
  placement::HomeTable table;
  catalog::GroupRange tier;          // That the workspace is on.
  std::vector<std::size_t> fullest;  // Its groups that have the largest array, counted from 0.
  placement::HomeTable in_tier;      // Likewise counted.
};

ChosenHomes choose_homes(Program& program, const catalog::ClusterMap& map,
                         const std::vector<NodeId>& leaders, const Arrays::Census& arrays,
                         const store::Snapshot& snapshot);
// Whether a new choice would have over 3% more nodes, or be over `gain` times as quick.
bool can_improve_on(const ChosenHomes& present, Program& program, const catalog::ClusterMap& map,
                    const std::vector<NodeId>& leaders, double gain);

// The members that are neither suspect nor set aside.
std::vector<NodeId> fit_nodes(const Program& program, const catalog::ClusterMap& map);

// `owner` is the home of the element that the call names.
NodeId runner_for(const Program& program, const catalog::ClusterMap& map, NodeId owner,
                  const Operation::OnCall& call, std::size_t packed_size);

// The time, as placement takes it.
double now_ns(const Program& program);

}  // namespace tarn::loops
