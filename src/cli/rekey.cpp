// tarn rekey

#include "cli/adoption.hpp"
#include "cli/commands.hpp"
#include "cli/connection.hpp"

namespace tarn::cli {
namespace {

// The new node.key decides. If the operator's key is then still pending, any command installs it.
Status rekey(const os::Path& cluster_file) {
  const auto cluster = config::read_cluster(cluster_file);
  if (!cluster.ok()) return cluster.status();
  if (const auto own = config::read_client_key(cluster->client_key); own.ok() && !own->user.empty())
    return fault(Code::kDenied, "only the operator can replace the keys. Nothing changed");
  const LocalCluster local = LocalCluster::around(cluster_file);
  const auto lock = local.nodes_present().empty() ? os::Descriptor() : local.lock();
  if (!lock.ok()) return lock.status();
  // A node that was adopted needs the rest of its key.
  auto key = config::read_node_key(cluster->node_key);
  if (!key.ok()) return key.status();
  if (Status down = check_all_are_down(cluster_file); !down.ok()) return down;
  key->secret = config::make_node_key().secret;
  Status status =
      config::write_key(pending_operators_key(*cluster), *config::make_client_key(*key, "", 0));
  if (status.ok()) status = config::write_key(cluster->node_key, *key);
  if (status.ok()) status = finish_rekeying(*cluster);
  if (!status.ok()) return status;
  fmt::print(
      "Replaced {} and {}. Copy the first to every host before its nodes start.\nThen give each "
      "user a new key with `tarn user key`. Their arrays, shares and quotas stay.\n",
      cluster->node_key.string(), cluster->client_key.string());
  return {};
}

}  // namespace

Action define_rekey(CLI::App& command) {
  const auto file = std::make_shared<os::Path>();
  add_cluster_options(command, *file);
  return [file] { return rekey(*file); };
}

}  // namespace tarn::cli
