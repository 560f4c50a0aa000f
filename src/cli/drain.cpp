// tarn drain

#include "cli/commands.hpp"
#include "cli/membership.hpp"
#include "node/number_option.hpp"

namespace tarn::cli {
namespace {

struct DrainOptions {
  os::Path cluster_file;
  std::vector<NodeId> nodes;
};

Status drain(const DrainOptions& options) {
  const auto membership = Membership::open(options.cluster_file);
  if (!membership.ok()) return membership.status();
  const std::set<NodeId> nodes(options.nodes.begin(), options.nodes.end());
  Status status = (*membership)->drain(nodes);
  if (status.ok()) status = (*membership)->await_departures();
  if (!status.ok()) return status;
  for (const NodeId node : nodes) {
    fmt::print("Node {} has left the cluster. Once it is stopped, its folder may be deleted.\n",
               number(node));
  }
  return {};
}

}  // namespace

Action define_drain(CLI::App& command) {
  const auto options = std::make_shared<DrainOptions>();
  add_cluster_options(command, options->cluster_file);
  node::add_number_option(command, "node", options->nodes, "The ids of one or more nodes")
      ->type_name("K")
      ->required();
  return [options] { return drain(*options); };
}

}  // namespace tarn::cli
