// tarn rekey

#include <fmt/ranges.h>
#include <asio/connect.hpp>
#include <asio/ip/tcp.hpp>
#include <list>

#include "base/os/process.hpp"
#include "cli/adoption.hpp"
#include "cli/commands.hpp"
#include "cli/connection.hpp"
#include "cli/survey.hpp"
#include "node/folder.hpp"

namespace tarn::cli {
namespace {

// A node that is paused or cut off is silent too, and would go on taking the old keys. So one has
// stopped only if its folder is here and not in use, or if its machine refuses its port.
Status check_none_is_silent(const config::Cluster& cluster, const LocalCluster& local,
                            const std::vector<std::uint32_t>& off) {
  using asio::ip::tcp;
  constexpr auto kPatience = std::chrono::seconds(5);
  os::allow_many_files();
  asio::io_context context;
  tcp::resolver resolver(context);
  std::list<tcp::socket> sockets;
  std::set<NodeId> unproven;
  std::set<NodeId> listening;
  for (const config::Node& node : cluster.nodes) {
    if (node::find_mark(local.node_folder(node.id))) continue;
    if (std::ranges::count(off, number(node.id)) == 0) unproven.insert(node.id);
    const auto note = [&, id = node.id](std::error_code error, const tcp::endpoint&) {
      if (!error) listening.insert(id);
      if (error == asio::error::connection_refused) unproven.erase(id);
    };
    resolver.async_resolve(node.host, std::to_string(node.port),
                           [&, note](std::error_code error, const auto& addresses) {
                             if (!error)
                               asio::async_connect(sockets.emplace_back(context), addresses, note);
                           });
  }
  context.run_for(kPatience);
  if (!listening.empty()) {
    return fault(Code::kBusy,
                 "stop {} first: a process has the port, and may be paused. Nothing changed",
                 name_of(std::vector(listening.begin(), listening.end())));
  }
  if (unproven.empty()) return {};
  std::vector<std::uint32_t> numbers(unproven.size());
  std::ranges::transform(unproven, numbers.begin(), number<NodeId>);
  return fault(Code::kUnreachable,
               "{} may still be running, as nothing answers there. Nothing changed. If you are "
               "sure that those machines are off, add --off {}",
               name_of(std::vector(unproven.begin(), unproven.end())), fmt::join(numbers, " "));
}

// The new node.key decides. If the operator's key is then still pending, any command installs it.
Status rekey(const os::Path& cluster_file, const std::vector<std::uint32_t>& off) {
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
  if (Status down = check_none_is_silent(*cluster, local, off); !down.ok()) return down;
  key->secret = config::make_node_key().secret;
  Status status =
      config::write_key(pending_operators_key(*cluster), *config::make_client_key(*key, "", 0));
  if (status.ok()) status = replace_key(cluster->node_key, *key);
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
  const auto off = std::make_shared<std::vector<std::uint32_t>>();
  command.add_option("--off", *off, "Nodes whose machines are switched off")->type_name("ID");
  return [file, off] { return rekey(*file, *off); };
}

}  // namespace tarn::cli
