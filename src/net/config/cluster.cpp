#include "net/config/cluster.hpp"

#include <fcntl.h>
#include <netdb.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cctype>
#include <charconv>
#include <limits>
#include <map>
#include <memory>
#include <set>

#include "base/os/file.hpp"
#include "net/config/keys.hpp"
#include "net/config/node_limits.hpp"
#include "net/config/order.hpp"
#include "net/config/toml_file.hpp"

namespace tarn::config {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kFormat = 1;
constexpr std::size_t kReplicas = 3;
constexpr std::int64_t kMaxThreads = 4096;
constexpr std::int64_t kMaxNodeId = std::numeric_limits<std::int32_t>::max();
constexpr std::int64_t kMaxRepairAfterSeconds = std::numeric_limits<std::uint32_t>::max();
constexpr std::int64_t kMaxKeepDeletedSeconds = 3650 * 24 * 3600;
constexpr mode_t kReadableByAll = 0644;

fs::path folder_of(const fs::path& file) {
  return fs::absolute(file).lexically_normal().parent_path();
}

std::uint64_t read_id(TomlReader& reader) {
  const std::string digits = reader.text(reader.root(), "id");
  if (!reader.status().ok()) return 0;
  std::uint64_t id = 0;
  const char* end = digits.data() + digits.size();
  if (digits.size() != 16 || std::from_chars(digits.data(), end, id, 16).ptr != end || id == 0) {
    reader.refuse(*reader.root().get("id"), "'id' must be 16 hexadecimal digits, not all zero");
  }
  return id;
}

std::uint64_t read_size(TomlReader& reader, std::string_view key) {
  const auto size = parse_node_limit(key, reader.text(reader.root(), key, "0"));
  if (size.ok()) return *size;
  if (reader.status().ok()) reader.refuse(*reader.root().get(key), size.status().message);
  return 0;
}

Node read_node(TomlReader& reader, const toml::table& table) {
  reader.allow_only(table, {"id", "host", "port", "machine", "rack"});
  Node node;
  node.id = static_cast<NodeId>(reader.integer(table, "id", 0, kMaxNodeId));
  node.host = reader.text(table, "host");
  if (node.host.empty() || node.host.find_first_of(" \t\r\n/") != std::string::npos) {
    reader.refuse(table, "'host' must be a host name or a numeric address");
  }
  node.port = reader.integer(table, "port", 1, std::numeric_limits<std::uint16_t>::max());
  node.machine = reader.text(table, "machine", "");
  if (node.machine.empty()) node.machine = node.host;
  node.rack = reader.text(table, "rack", "");
  return node;
}

// Finds nodes that contradict earlier ones.
class Census {
 public:
  // The cause, or nothing if the node fits.
  std::string add(const Node& node) {
    if (!ids_.insert(node.id).second) {
      return fmt::format("two nodes have the id {}", number(node.id));
    }
    if (!addresses_.emplace(node.host, node.port).second) {
      return fmt::format("two nodes have the address {}:{}", node.host, node.port);
    }
    if (racks_.try_emplace(node.machine, node.rack).first->second != node.rack) {
      return fmt::format("machine '{}' is in two racks", node.machine);
    }
    return {};
  }

  std::size_t machines() const { return racks_.size(); }

 private:
  std::set<NodeId> ids_;
  std::set<std::pair<std::string, std::uint16_t>> addresses_;
  std::map<std::string, std::string> racks_;
};

std::vector<Node> read_nodes(TomlReader& reader, std::string_view section) {
  const toml::node* list = reader.root().get(section);
  if (list == nullptr || !list->is_array_of_tables()) {
    reader.refuse(
        list != nullptr ? *list : reader.root(),
        fmt::format("a cluster needs at least 3 nodes, each in a [[{}]] section", section));
    return {};
  }
  std::vector<Node> nodes;
  Census census;
  for (const toml::node& entry : *list->as_array()) {
    nodes.push_back(read_node(reader, *entry.as_table()));
    if (const auto cause = census.add(nodes.back()); !cause.empty()) reader.refuse(entry, cause);
  }
  if (nodes.size() < kReplicas) {
    reader.refuse(*list, fmt::format("a cluster needs at least 3 nodes, one for each replica, but "
                                     "this one has {}",
                                     nodes.size()));
  } else if (census.machines() == 2) {
    reader.refuse(*list,
                  "two machines can't keep data safe, as one would hold two of three replicas; "
                  "use one machine, or three or more");
  }
  std::ranges::sort(nodes, {}, &Node::id);
  return nodes;
}

Result<Cluster> parse_cluster(const fs::path& file, std::string_view text) {
  TomlReader reader(file, text, kFormat);
  const toml::table& root = reader.root();
  reader.allow_only(root, {"format", "id", "threads", "memory", "disk", "node_key", "client_key",
                           "repair_after_s", "keep_deleted_s", "program_threads", "program_memory",
                           "node", "founder"});
  const auto read_path = [&](std::string_view key, const fs::path& otherwise) {
    return (folder_of(file) / reader.text(root, key, otherwise.string())).lexically_normal();
  };
  Cluster cluster;
  cluster.id = read_id(reader);
  cluster.threads = reader.integer(root, "threads", 1, kMaxThreads, cluster.threads);
  cluster.memory_bytes = read_size(reader, "memory");
  cluster.disk_bytes = read_size(reader, "disk");
  cluster.node_key = read_path("node_key", cluster.node_key);
  cluster.client_key = read_path("client_key", cluster.client_key);
  cluster.repair_after_s =
      reader.integer(root, "repair_after_s", 1, kMaxRepairAfterSeconds, cluster.repair_after_s);
  cluster.keep_deleted_s =
      reader.integer(root, "keep_deleted_s", 0, kMaxKeepDeletedSeconds, cluster.keep_deleted_s);
  if (root.contains("program_threads"))
    cluster.program_threads = reader.integer(root, "program_threads", 0, kMaxThreads);
  if (root.contains("program_memory")) {
    const auto size = parse_size(reader.text(root, "program_memory"));
    if (size.ok()) cluster.program_memory_bytes = *size;
    if (!size.ok() && reader.status().ok())
      reader.refuse(*root.get("program_memory"), size.status().message);
  }
  cluster.nodes = read_nodes(reader, "node");
  if (root.contains("founder")) cluster.founders = read_nodes(reader, "founder");
  if (!reader.status().ok()) return reader.status();
  return cluster;
}

std::string format_size(std::uint64_t bytes) {
  const int power = bytes == 0 ? 0 : std::min(std::countr_zero(bytes) / 10, 4);
  if (power == 0) return std::to_string(bytes);
  return fmt::format("{}{}iB", bytes >> (10 * power), std::string_view("KMGT")[power - 1]);
}

// A key that lies under the file's folder is named relative to it, so that the folder can move.
std::string format_path(const fs::path& file, const fs::path& key) {
  const fs::path relative = key.lexically_relative(folder_of(file));
  return quote((relative.empty() || *relative.begin() == ".." ? key : relative).string());
}

std::string format_nodes(std::string_view section, const std::vector<Node>& nodes) {
  std::string text;
  for (const Node& node : nodes) {
    text += fmt::format("\n[[{}]]\nid = {}\nhost = {}\nport = {}\n", section, number(node.id),
                        quote(node.host), node.port);
    if (!node.machine.empty()) text += fmt::format("machine = {}\n", quote(node.machine));
    if (!node.rack.empty()) text += fmt::format("rack = {}\n", quote(node.rack));
  }
  return text;
}

std::string format_cluster(const fs::path& file, const Cluster& cluster) {
  std::string text = fmt::format(
      "# A Tarn cluster. Point TARN_CLUSTER at this file.\n"
      "format = {}\n"
      "id = \"{:016x}\"\n"
      "threads = {}  # For bodies, on each node.\n"
      "memory = \"{}\"  # For each node; 0 means no limit.\n"
      "disk = \"{}\"  # Likewise.\n"
      "node_key = {}\n"
      "client_key = {}\n"
      "repair_after_s = {}  # How long a node may be away before it is replaced.\n"
      "keep_deleted_s = {}  # How long a removed array can be brought back.\n",
      kFormat, cluster.id, cluster.threads, format_size(cluster.memory_bytes),
      format_size(cluster.disk_bytes), format_path(file, cluster.node_key),
      format_path(file, cluster.client_key), cluster.repair_after_s, cluster.keep_deleted_s);
  if (cluster.program_threads)
    text += fmt::format("program_threads = {}\n", *cluster.program_threads);
  if (cluster.program_memory_bytes)
    text += fmt::format("program_memory = \"{}\"\n", format_size(*cluster.program_memory_bytes));
  return text + format_nodes("node", cluster.nodes) + format_nodes("founder", cluster.founders);
}

// On another machine, a shared folder has other numbers.
std::uint64_t home_of(const fs::path& folder, const Cluster& cluster) {
  std::error_code ignored;
  std::set<std::string> hosts;
  for (const Node& node : cluster.nodes) hosts.insert(node.host);
  const auto is_here = [&](const Node& node) {
    return fs::is_directory(folder / local_folder_of(node.id), ignored);
  };
  struct statx facts {};
  if (!fs::exists(folder / kLocalLock, ignored) || std::ranges::none_of(cluster.nodes, is_here) ||
      !std::ranges::all_of(hosts, is_this_machine) ||
      ::statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &facts) != 0) {
    return 0;
  }
  // The time of birth tells it from an earlier folder with the same inode.
  const Secret digest =
      derive({}, "home",
             fmt::format("{} {} {} {} {}", facts.stx_dev_major, facts.stx_dev_minor, facts.stx_ino,
                         facts.stx_btime.tv_sec, facts.stx_btime.tv_nsec));
  return std::bit_cast<std::array<std::uint64_t, 4>>(digest).front() | 1U;
}

// Keys may be the only ones of a cluster that runs, unless an interrupted creation has left them.
Status check_is_free(const fs::path& file, const Cluster& cluster, bool was_interrupted) {
  std::error_code ignored;
  if (fs::exists(file, ignored)) {
    return fault(Code::kExists, "{} already describes a cluster; choose another folder",
                 file.string());
  }
  for (const auto& [key, code] :
       {std::pair(cluster.node_key, read_node_key(cluster.node_key).code()),
        std::pair(cluster.client_key, read_client_key(cluster.client_key).code())}) {
    const bool is_foreign = code == Code::kInvalid;
    if (!is_foreign && (was_interrupted || !fs::exists(key, ignored))) continue;
    return fault(Code::kExists, "{} exists, and {}. Nothing changed; choose another folder",
                 key.string(),
                 is_foreign ? "is not a key of Tarn's" : "a cluster may still need it");
  }
  return {};
}

Status write_new_cluster(const fs::path& file, const Cluster& cluster) {
  const NodeKey node_key = make_node_key();
  Status status = write_key(cluster.node_key, node_key);
  if (status.ok()) status = write_key(cluster.client_key, *make_client_key(node_key, "", 0));
  if (status.ok()) status = Order(file, cluster.id).issue();
  return status.ok() ? write_cluster(file, cluster) : status;
}

}  // namespace

bool is_this_machine(const std::string& host) {
  if (host.starts_with("127.") || host == "localhost") return true;
  addrinfo* found = nullptr;
  if (::getaddrinfo(host.c_str(), "0", nullptr, &found) != 0) return false;
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> address(found, ::freeaddrinfo);
  const os::Descriptor socket(::socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return ::bind(socket.get(), address->ai_addr, address->ai_addrlen) == 0;
}

std::string local_folder_of(NodeId node) { return fmt::format("node-{}", number(node)); }

std::vector<Node> with_listed_addresses(const Cluster& cluster, std::vector<Node> members) {
  for (Node& member : members) {
    const auto listed = std::ranges::lower_bound(cluster.nodes, member.id, {}, &Node::id);
    if (listed == cluster.nodes.end() || listed->id != member.id) continue;
    member.host = listed->host;
    member.port = listed->port;
  }
  return members;
}

std::vector<NodeId> ids_of(const std::vector<Node>& nodes) {
  std::vector<NodeId> ids(nodes.size());
  std::ranges::transform(nodes, ids.begin(), &Node::id);
  return ids;
}

Result<Cluster> read_cluster(const fs::path& file) {
  const auto text = read_text(file);
  if (!text.ok()) return text.status();
  auto cluster = parse_cluster(file, *text);
  if (cluster.ok()) cluster->home = home_of(folder_of(file), *cluster);
  return cluster;
}

Status check_cluster(const fs::path& file, const Cluster& cluster) {
  return parse_cluster(file, format_cluster(file, cluster)).status();
}

Status write_cluster(const fs::path& file, const Cluster& cluster) {
  if (Status valid = check_cluster(file, cluster); !valid.ok()) return valid;
  return replace_file(file, format_cluster(file, cluster), kReadableByAll);
}

Result<Cluster> create_cluster(const fs::path& file, Cluster cluster) {
  std::array<std::uint8_t, sizeof cluster.id> id{};
  fill_random(id);
  cluster.id = std::bit_cast<std::uint64_t>(id) | 1U;
  auto made = parse_cluster(file, format_cluster(file, cluster));
  if (!made.ok()) return made;

  // Creations take turns at this file. It has contents from before the first key until the end.
  const fs::path mark = folder_of(file) / ".creating";
  const auto turn = os::open(mark, O_RDWR | O_CREAT | O_SYNC);
  if (!turn.ok()) return turn.status();
  if (Status locked = os::await_lock(*turn, os::Lock::kExclusive); !locked.ok()) return locked;
  const Status free = check_is_free(file, *made, ::lseek(turn->get(), 0, SEEK_END) > 0);
  if (free.ok()) {
    Status status = os::write_all(*turn, "unfinished\n");
    if (status.ok()) status = write_new_cluster(file, *made);
    if (!status.ok()) return status;
  }
  ::unlink(mark.c_str());
  return free.ok() ? made : free;
}

Result<std::uint64_t> parse_size(std::string_view text) {
  std::uint64_t count = 0;
  const char* end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data(), end, count);
  std::string unit;
  for (const unsigned char letter : std::string_view(rest, end)) {
    if (letter != ' ') unit += static_cast<char>(std::toupper(letter));
  }
  int shift = 0;
  if (const auto power = std::string_view("KMGT").find(unit[0]); power != std::string_view::npos) {
    shift = 10 * static_cast<int>(power + 1);
    unit.erase(0, unit.substr(1) == "IB" ? 2 : 1);
  }
  if (error != std::errc{} || !(unit.empty() || unit == "B") || std::countl_zero(count) < shift) {
    return fault(Code::kInvalid,
                 "'{}' is not a size; write a whole number and a unit, like 512M or 4G", text);
  }
  return count << shift;
}

}  // namespace tarn::config
