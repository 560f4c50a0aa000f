// tarn drain

#include "cli/commands.hpp"
#include "cli/membership.hpp"
#include "node/number_option.hpp"

namespace tarn::cli {
namespace {

struct DrainOptions {
  os::Path cluster_file;
  NodeId node{};
};

Status drain(const DrainOptions& options) {
  const auto membership = Membership::open(options.cluster_file);
  if (!membership.ok()) return membership.status();
  Status status = (*membership)->drain(options.node);
  if (status.ok()) status = (*membership)->await_departures();
  if (!status.ok()) return status;
  fmt::print("Node {} has left the cluster. Once it is stopped, its folder may be deleted.\n",
             number(options.node));
  return {};
}

}  // namespace

Action define_drain(CLI::App& command) {
  const auto options = std::make_shared<DrainOptions>();
  add_cluster_options(command, options->cluster_file);
  node::add_number_option(command, "node", options->node, "The node's id")
      ->type_name("K")
      ->required();
  return [options] { return drain(*options); };
}

}  // namespace tarn::cli
