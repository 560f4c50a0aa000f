// tarn add

#include "cli/commands.hpp"
#include "cli/membership.hpp"
#include "cli/startup.hpp"
#include "node/number_option.hpp"

namespace tarn::cli {
namespace {

struct AddOptions {
  os::Path cluster_file;
  std::vector<std::string> hosts;
  catalog::Member member{.port = kDefaultPort};
  std::optional<NodeId> replaced;
};

Status add_remote(Membership& membership, const AddOptions& options) {
  if (options.hosts.size() > 1 && !options.member.machine.empty())
    return fault(Code::kInvalid, "--machine is for one host. Nothing changed");
  std::vector<catalog::Member> members;
  for (const std::string& host : options.hosts) {
    if (Status valid = check_host(host); !valid.ok()) return valid;
    catalog::Member& member = members.emplace_back(options.member);
    member.host = host;
    // A machine keeps its name when its address changes.
    const std::vector<config::Node>& listed = membership.listed();
    const auto neighbour = std::ranges::find(listed, host, &config::Node::host);
    if (member.machine.empty() && neighbour != listed.end()) {
      member.machine = neighbour->machine;
      if (member.rack.empty()) member.rack = neighbour->rack;
    }
    if (member.machine.empty()) member.machine = host;
  }
  const auto first = membership.add(members, options.replaced);
  if (!first.ok()) return first.status();
  std::uint32_t id = number(*first);
  for (const std::string& host : options.hosts) {
    fmt::print(
        "Added node {0}. Copy the new {1} and the node key to {2}, and there run:\n"
        "  tarn node --cluster cluster.toml --id {0} --dir DIR\n",
        id++, options.cluster_file.string(), host);
  }
  return {};
}

Result<NodeId> start_local_node(Membership& membership, const AddOptions& options) {
  const LocalCluster local = LocalCluster::around(options.cluster_file);
  if (local.nodes_present().empty()) {
    return fault(Code::kInvalid, "this is not a local cluster, so give the new node's --host");
  }
  const auto lock = local.lock();
  if (!lock.ok()) return lock.status();
  const auto ports = reserve_ports(1);
  if (!ports.ok()) return ports.status();
  catalog::Member member = membership.map().members.front();
  member.port = ports->front().port;
  // A catalog that was restored from a backup may have forgotten a node whose folder is still here.
  member.id = std::ranges::max(local.nodes_present());
  auto id = membership.add({member}, options.replaced);
  if (!id.ok()) return id;
  const auto started = start_until_answering(local, membership.connection(), {*id});
  if (!started.ok()) return started.status();
  return id;
}

Status add(const AddOptions& options) {
  const auto membership = Membership::open(options.cluster_file);
  if (!membership.ok()) return membership.status();
  if (!options.hosts.empty()) return add_remote(**membership, options);
  const auto id = start_local_node(**membership, options);
  if (!id.ok()) return id.status();
  Status moved = options.replaced ? (*membership)->await_departures() : Status{};
  if (moved.ok()) fmt::print("Added node {}.\n", number(*id));
  return moved;
}

}  // namespace

Action define_add(CLI::App& command) {
  const auto options = std::make_shared<AddOptions>();
  add_cluster_options(command, options->cluster_file);
  catalog::Member& member = options->member;
  auto* host =
      command.add_option("--host", options->hosts, "One or more. Leave it out for a local cluster");
  node::add_number_option(command, "--port", member.port)->capture_default_str()->needs(host);
  command.add_option("--machine", member.machine, "If not the host, or that of a node on it")
      ->needs(host);
  command.add_option("--rack", member.rack)->needs(host);
  node::add_number_option(command, "--replace", options->replaced,
                          "A node to drain, which may be dead")
      ->type_name("K");
  return [options] { return add(*options); };
}

}  // namespace tarn::cli
