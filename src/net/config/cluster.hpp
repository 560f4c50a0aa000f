// cluster.toml: all that a node or a client needs to be told.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/status.hpp"

namespace tarn::config {

struct Node {
  NodeId id{};
  std::string host;  // A name or a numeric address. The node listens there.
  std::uint16_t port = 0;
  std::string machine;  // Nodes that fail together. If the file gives none, the host.
  std::string rack;     // May be empty.
  TARN_FIELDS(id, host, port, machine, rack)

  bool operator==(const Node&) const = default;
};

struct Cluster {
  std::uint64_t id = 0;            // Random, and not 0.
  std::uint32_t threads = 1;       // Each node's threads for bodies.
  std::uint64_t memory_bytes = 0;  // For each node, or 0 for no limit.
  std::uint64_t disk_bytes = 0;    // Likewise.
  // In the file these are relative to its folder; read_cluster makes them absolute.
  std::filesystem::path node_key = "node.key";      // Only nodes and the operator can read it.
  std::filesystem::path client_key = "client.key";  // The key that this file's clients use.
  std::vector<Node> nodes;                          // In order of id.
  std::vector<Node> founders;  // The nodes with which it began, or empty if those are `nodes`.
  std::uint32_t repair_after_s = 600;  // How long a node may be away before it is replaced.
  std::uint32_t keep_deleted_s = 7 * 24 * 3600;  // How long a removed array can be brought back.
  // What a program may use for its resident steps. See net/config/program_limits.hpp.
  std::optional<std::uint32_t> program_threads;
  std::optional<std::uint64_t> program_memory_bytes;

  // Not in the file. If that lies in the folder of a cluster that `tarn up` runs, this tells the
  // folder from its copies, and stays when it is renamed. Otherwise it is 0.
  std::uint64_t home = 0;

  bool operator==(const Cluster&) const = default;
};

std::vector<NodeId> ids_of(const std::vector<Node>& nodes);

// Fails with kNotFound or kIo, or with kInvalid naming the file, the line and the cause.
Result<Cluster> read_cluster(const std::filesystem::path& file);

// kInvalid, with the cause, if read_cluster would refuse such a file.
Status check_cluster(const std::filesystem::path& file, const Cluster& cluster);

// Replaces the file atomically and durably. Refuses a cluster that read_cluster would refuse.
Status write_cluster(const std::filesystem::path& file, const Cluster& cluster);

// Gives `cluster` a new id, then writes a new node key, the operator's client key, the Order and,
// last, `file`, whose folder must exist. Fails with kExists if `file` or a key does. Returns it as
// read back.
Result<Cluster> create_cluster(const std::filesystem::path& file, Cluster cluster);

// Whether a node could listen on that host here.
bool is_this_machine(const std::string& host);

// The names, in the folder of a cluster that `tarn up` runs, of its lock file and a node's folder.
inline constexpr const char* kLocalLock = "lock";
std::string local_folder_of(NodeId node);

// `members` as the catalog lists them, which is with the addresses that they had at first.
// Those may have changed since, so the ones in `cluster` take their place.
std::vector<Node> with_listed_addresses(const Cluster& cluster, std::vector<Node> members);

// Parses a size such as "512M", "4GiB" or "1000000". Every unit is a power of 1024.
Result<std::uint64_t> parse_size(std::string_view text);

}  // namespace tarn::config
