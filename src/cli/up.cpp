// tarn up

#include <absl/strings/match.h>

#include <algorithm>
#include <system_error>

#include "base/os/process.hpp"
#include "cli/adoption.hpp"
#include "cli/commands.hpp"
#include "cli/local_cluster.hpp"
#include "cli/membership.hpp"
#include "cli/missing_blocks.hpp"
#include "cli/ports.hpp"
#include "cli/startup.hpp"
#include "cli/survey.hpp"
#include "node/number_option.hpp"
#include "node/size_option.hpp"

namespace tarn::cli {
namespace {

constexpr std::uint32_t kMinNodes = 3;
constexpr std::uint32_t kMaxNodes = 4096;
constexpr std::uint64_t kMiB = std::uint64_t{1} << 20;

struct UpOptions {
  os::Path folder;
  std::optional<std::uint32_t> nodes;
  std::optional<std::uint32_t> threads;
  std::optional<std::uint64_t> memory_bytes;
  std::optional<std::uint64_t> disk_bytes;
  std::vector<NodeId> only;
  bool while_used = false;
};

Status check_node_count(const LocalCluster& local, const UpOptions& options) {
  if (!options.nodes) {
    return fault(Code::kNotFound, "there is no cluster in {}. To make one, add --nodes N",
                 local.folder().string());
  }
  if (*options.nodes < kMinNodes) {
    return fault(Code::kInvalid, "a cluster needs at least {} nodes, one for each replica",
                 kMinNodes);
  }
  return {};
}

// Gives the holds on the new nodes' ports.
Result<std::vector<ReservedPort>> create(const LocalCluster& local, const UpOptions& options) {
  if (Status count = check_node_count(local, options); !count.ok()) return count;
  if (!local.nodes_present().empty()) {
    return fault(Code::kExists,
                 "{} has nodes' data but no cluster.toml. Nothing changed; put that file back, or "
                 "choose another folder",
                 local.folder().string());
  }
  const std::uint32_t count = *options.nodes;
  auto ports = reserve_ports(count);
  if (!ports.ok()) return ports;
  // The other half of the memory is for the page cache and for the programs themselves.
  const std::uint64_t memory_share = os::available_memory() / 2 / count / kMiB * kMiB;
  config::Cluster cluster{
      .threads = options.threads.value_or((os::available_cores() + count - 1) / count),
      .memory_bytes = options.memory_bytes.value_or(std::max(memory_share, 256 * kMiB)),
      .disk_bytes = options.disk_bytes.value_or(0)};
  for (std::uint32_t id = 0; id < count; ++id) {
    cluster.nodes.push_back({NodeId{id}, "127.0.0.1", (*ports)[id].port});
  }
  const auto created = config::create_cluster(local.config_file(), cluster);
  if (!created.ok()) return created.status();
  return ports;
}

bool is_serving(const LocalCluster& local) {
  const auto connection = Connection::open(local.config_file());
  if (!connection.ok()) return false;
  const auto state = survey(**connection);
  return state.ok() && describe_outage(*state).empty();
}

// Applies the options to a cluster that exists.
Status reconfigure(const LocalCluster& local, const UpOptions& options, bool is_running) {
  auto cluster = config::read_cluster(local.config_file());
  if (cluster.ok() && is_running && !options.only.empty() &&
      std::ranges::max(options.only) > cluster->nodes.back().id && is_serving(local) &&
      Membership::open(local.config_file())
          .ok())  // It lists what an interrupted `tarn add` has not.
    cluster = config::read_cluster(local.config_file());
  if (!cluster.ok()) return cluster.status();
  if (options.nodes && *options.nodes != cluster->nodes.size() && !options.while_used) {
    return fault(Code::kInvalid,
                 "the cluster in {} has {} nodes, not {}. Nothing changed; leave out --nodes to "
                 "restart it, or choose another folder",
                 local.folder().string(), cluster->nodes.size(), *options.nodes);
  }
  for (const NodeId node : options.only) {
    if (std::ranges::count(cluster->nodes, node, &config::Node::id) > 0) continue;
    return fault(Code::kInvalid, "the cluster has no {}", name_of({node}));
  }
  config::Cluster wanted = *cluster;
  wanted.threads = options.threads.value_or(wanted.threads);
  wanted.memory_bytes = options.memory_bytes.value_or(wanted.memory_bytes);
  wanted.disk_bytes = options.disk_bytes.value_or(wanted.disk_bytes);
  if (wanted == *cluster) return {};
  if (is_running) {
    return fault(
        Code::kBusy,
        "the cluster is running with other --threads, --memory or --disk. Nothing changed; stop "
        "it first with `tarn down --dir {}`",
        local.folder().string());
  }
  return config::write_cluster(local.config_file(), wanted);
}

// Nodes that restart may serve before they know the newest member, but the catalog's leader knows
// it.
bool has_member_after(const LocalCluster& local, NodeId last) {
  const auto store = StoreConnection::open(local.config_file());
  return store.ok() && (*store)->map().members.back().id > last;
}

// Other machines start their own.
Result<std::vector<NodeId>> nodes_to_start(const config::Cluster& cluster,
                                           const UpOptions& options) {
  std::vector<NodeId> nodes;
  for (const config::Node& node : cluster.nodes) {
    const bool is_named = std::ranges::count(options.only, node.id) > 0;
    if (!is_named && !options.only.empty()) continue;
    if (config::is_this_machine(node.host)) {
      nodes.push_back(node.id);
    } else if (is_named || (nodes.empty() && node.id == cluster.nodes.back().id)) {
      return fault(Code::kInvalid,
                   "{} cannot listen here, as its host {} is not this machine. No node was started",
                   name_of({node.id}), node.host);
    }
  }
  return nodes;
}

Status start(const LocalCluster& local, const UpOptions& options) {
  const auto connection = Connection::open(local.config_file());
  if (!connection.ok()) return connection.status();
  const std::vector<NodeId> all = (*connection)->node_ids();
  const auto own = nodes_to_start((*connection)->cluster(), options);
  if (!own.ok()) return own.status();
  const auto started = options.only.empty() ? start_until_serving(local, **connection, *own)
                                            : start_until_answering(local, **connection, *own);
  if (!started.ok()) return started.status();
  // An interrupted `tarn add` may have left a member out of the file.
  const bool has_restarted = options.while_used && options.only.empty() && *started > 0;
  if ((*connection)->node_ids().back() > all.back() ||
      (has_restarted && has_member_after(local, all.back()))) {
    const auto membership = Membership::open(local.config_file());
    if (!membership.ok()) return membership.status();
    const auto listed = config::read_cluster(local.config_file());
    if (listed.ok() && listed->nodes.back().id > all.back()) return start(local, options);
  }
  if (options.while_used) return {};
  fmt::print("Started {} of {} nodes. To use them:\n  export TARN_CLUSTER={}\n", *started,
             all.size(), local.config_file().string());
  return {};
}

// A connection is tied to this folder only once that has a node's folder in it.
Status make_node_folders(const LocalCluster& local, const config::Cluster& cluster,
                         const UpOptions& options) {
  const auto own = nodes_to_start(cluster, options);
  if (!own.ok()) return own.status();
  for (const NodeId node : *own)
    if (Status made = local.make_node_folder(node); !made.ok()) return made;
  return {};
}

// Nobody has been told the ports of a cluster that a program starts for itself, so they can change.
Status start_on_free_ports(const LocalCluster& local, const UpOptions& options, bool is_running) {
  const auto cluster = config::read_cluster(local.config_file());
  if (!cluster.ok()) return cluster.status();
  if (Status made = make_node_folders(local, *cluster, options); !made.ok()) return made;
  std::vector<config::Node> blocked = nodes_locked_out(local, *cluster, options.only);
  const bool may_change =
      options.while_used && !is_running &&
      std::ranges::all_of(cluster->nodes, config::is_this_machine, &config::Node::host);
  const Status apart = check_no_port_is_shared(local, *cluster);
  if (blocked.empty() && apart.ok()) {
    Status status = start(local, options);
    // A copy of this folder may have been started at the same moment, and have given way since.
    const bool has_met_copy =
        absl::StrContains(status.message, "cannot listen") || status.reason == Reason::kOtherCopy;
    if (!may_change || !has_met_copy) return status;
    if (const auto stopped = local.stop(local.nodes_present()); !stopped.ok()) return status;
  } else if (!may_change) {
    return apart.ok() ? locked_out(local, blocked.front()) : apart;
  }
  const auto ports = change_ports(local, *cluster);
  return ports.ok() ? start(local, options) : ports.status();
}

// The nodes that run on a store which has since been deleted or replaced end, and don't count.
bool is_any_running(const LocalCluster& local) {
  const auto is_down = [&](NodeId node) { return !local.process_of(node); };
  std::vector<NodeId> running = local.nodes_present();
  std::erase_if(running, is_down);
  if (const auto connection = Connection::open(local.config_file()); connection.ok())
    (*connection)->ask_each(running, node::CheckFolder{});
  return !std::ranges::all_of(running, is_down);
}

Status up(const UpOptions& options) {
  const LocalCluster local(options.folder);
  const auto exists = [&] { return std::filesystem::exists(local.config_file()); };
  if (!exists()) {
    if (Status count = check_node_count(local, options); !count.ok()) return count;
    if (Status made = os::make_folder(local.folder()); !made.ok()) return made;
  }
  const auto lock = local.lock();
  if (!lock.ok()) return lock.status();

  const auto ports = exists() ? std::vector<ReservedPort>{} : create(local, options);
  if (!ports.ok()) return ports.status();
  const bool is_running = is_any_running(local);
  Status status = reconfigure(local, options, is_running);
  if (status.ok()) status = settle_stores(local, options.only.empty());
  // A program doesn't make a cluster temporary that was started to stay.
  if (status.ok() && !(options.while_used && is_running)) {
    status = local.set_while_used(options.while_used);
  }
  if (status.ok()) status = start_on_free_ports(local, options, is_running);
  // A full disk may keep an added node from being listed or started, but not a program from
  // reading.
  const bool is_full = absl::StrContains(status.message, std::generic_category().message(ENOSPC));
  return options.while_used && is_full && is_serving(local) ? Status{} : status;
}

}  // namespace

Action define_up(CLI::App& command) {
  const auto options = std::make_shared<UpOptions>();
  command.add_option("--dir", options->folder, "The folder for the cluster's data and keys")
      ->type_name("DIR")
      ->required();
  node::add_number_option(command, "--nodes", options->nodes,
                          "How many nodes a new cluster has: 3 or more")
      ->check(CLI::Range(0U, kMaxNodes).description(""));
  node::add_number_option(command, "--threads", options->threads, "Each node's threads for bodies")
      ->check(CLI::Range(1, 4096).description(""));
  node::add_size_option(command, "--memory", options->memory_bytes,
                        "Memory for each node and its programs, as 4G");
  node::add_size_option(command, "--disk", options->disk_bytes,
                        "The most block data that each node stores");
  node::add_number_option(command, "--only", options->only,
                          "Start just these nodes, and don't wait for groups")
      ->type_name("K");
  // It leaves no idle nodes behind, each of which takes 12.5 MiB and 0.29% of a core. It is off
  // because a cluster that somebody starts should be there for their next program. A program turns
  // it on for a cluster of its own. See journal/local-cluster.md.
  command.add_flag("--while-used", options->while_used,
                   "Stop by itself two seconds after the last client leaves");
  return [options] {
    Status status = up(*options);
    // A program needs only that the groups serve. The wait may be long, so it holds no lock.
    if (!status.ok() || options->while_used || !options->only.empty()) return status;
    const LocalCluster local(options->folder);
    return await_blocks(local.config_file(), [&] {
      const auto lock = local.lock();
      return lock.ok() ? start(local, *options) : lock.status();
    });
  };
}

}  // namespace tarn::cli
