// tarn init

#include <absl/strings/str_split.h>

#include "cli/commands.hpp"
#include "cli/local_cluster.hpp"
#include "node/number_option.hpp"
#include "node/size_option.hpp"

namespace tarn::cli {
namespace {

struct InitOptions {
  os::Path folder;
  std::vector<std::string> hosts;  // Each is HOST or HOST@RACK.
  std::uint16_t nodes_per_host = 1;
  std::uint16_t port = kDefaultPort;
  config::Cluster cluster;
};

Status init(const InitOptions& options) {
  if (options.port + options.nodes_per_host - 1 > UINT16_MAX) {
    return fault(Code::kInvalid, "{} nodes don't fit from port {} up", options.nodes_per_host,
                 options.port);
  }
  config::Cluster cluster = options.cluster;
  for (const std::string& entry : options.hosts) {
    const std::pair<std::string, std::string> place = absl::StrSplit(entry, '@');
    if (Status host = check_host(place.first); !host.ok()) return host;
    for (int offset = 0; offset < options.nodes_per_host; ++offset) {
      cluster.nodes.push_back({.id = static_cast<NodeId>(cluster.nodes.size()),
                               .host = place.first,
                               .port = static_cast<std::uint16_t>(options.port + offset),
                               .rack = place.second});
    }
  }
  const LocalCluster files(options.folder);
  if (Status made = os::make_folder(files.folder()); !made.ok()) return made;
  const auto created = config::create_cluster(files.config_file(), cluster);
  if (!created.ok()) return created.status();
  fmt::print("Copy cluster.toml and node.key from {} to each host, and there run:\n",
             files.folder().string());
  for (const config::Node& node : created->nodes) {
    fmt::print("  {0}: tarn node --cluster cluster.toml --id {1} --dir node-{1}\n", node.host,
               number(node.id));
  }
  fmt::print("Once all of them run, this founds the cluster:\n  tarn status --cluster {}\n",
             files.config_file().string());
  return {};
}

}  // namespace

Action define_init(CLI::App& command) {
  const auto options = std::make_shared<InitOptions>();
  config::Cluster& cluster = options->cluster;
  command.add_option("hosts", options->hosts, "One, or three or more")
      ->type_name("HOST[@RACK]")
      ->required();
  command.add_option("--dir", options->folder, "The folder for cluster.toml and the keys")
      ->type_name("DIR")
      ->required();
  node::add_number_option(command, "--nodes-per-host", options->nodes_per_host)
      ->capture_default_str();
  node::add_number_option(command, "--port", options->port, "Of each host's first node")
      ->capture_default_str();
  node::add_number_option(command, "--threads", cluster.threads, "Each node's threads for bodies")
      ->required();
  node::add_size_option(command, "--memory", cluster.memory_bytes, "For each node and its programs")
      ->required();
  node::add_size_option(command, "--disk", cluster.disk_bytes, "The most that each node stores");
  return [options] { return init(*options); };
}

}  // namespace tarn::cli
