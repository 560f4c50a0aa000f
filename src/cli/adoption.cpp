#include "cli/adoption.hpp"

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "cli/survey.hpp"
#include "net/config/keys.hpp"
#include "net/config/order.hpp"
#include "node/folder.hpp"
#include "store/server/mark.hpp"
#include "store/server/origin.hpp"
#include "store/storage/posix_disk.hpp"

namespace tarn::cli {
namespace {

using replication::FoundingId;
using replication::Provenance;

// What the names of a store's files say.
struct StoreFacts {
  Provenance provenance = Provenance::kUnknown;
  std::optional<FoundingId> founding;
};

// Nothing if the node's folder has no log.
std::optional<StoreFacts> inspect_store(const os::Path& folder) {
  const os::Path store = folder / node::kStoreFolder;
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(store, error); entry != end(entry);
       entry.increment(error))
    names.push_back(entry->path().filename());
  if (std::ranges::none_of(names, [](const auto& name) { return name.starts_with("log."); }))
    return std::nullopt;
  StoreFacts facts{server::provenance_by(names, storage::origin_of(store))};
  if (facts.provenance == Provenance::kUnknown && storage::holds_only_copies(store, "log."))
    facts.provenance = Provenance::kCopy;
  for (const std::string& name : names) {
    if (const auto marked = server::allegiance_in(name); marked && marked->is_bound())
      facts.founding = marked->founding;
  }
  return facts;
}

std::map<NodeId, StoreFacts> inspect_stores(const LocalCluster& local,
                                            const config::Cluster& cluster) {
  std::map<NodeId, StoreFacts> stores;
  for (const config::Node& node : cluster.nodes) {
    if (const auto facts = inspect_store(local.node_folder(node.id))) stores[node.id] = *facts;
  }
  return stores;
}

FoundingId founding_of(const config::NodeKey& key) { return static_cast<FoundingId>(key.founding); }

// Fails if the store is in use, or is another node's.
Result<std::unique_ptr<storage::RealDisk>> open_own_store(const config::Cluster& cluster,
                                                          NodeId node, const os::Path& folder) {
  if (Status own = node::check_owner(folder, cluster.id, node); !own.ok()) return own;
  auto disk = storage::open_posix_disk(folder / node::kStoreFolder);
  if (!disk.ok()) return disk;
  const auto marked = server::Mark(**disk, cluster.id, node).read();
  if (!marked.ok()) return marked.status();
  return disk;
}

Status mark_as_adopted(storage::Disk& disk, const config::Cluster& cluster, NodeId node,
                       const config::NodeKey& key) {
  return server::Mark(disk, cluster.id, node)
      .write({server::Allegiance::Stage::kMember, founding_of(key)});
}

// It is saved before any store is changed, and an adoption that is repeated goes on with it.
os::Path pending_key_file(const LocalCluster& local) { return local.folder() / "node.key.new"; }

config::NodeKey pending_or_new_key(const LocalCluster& local) {
  const auto pending = config::read_node_key(pending_key_file(local));
  if (pending.ok() && pending->founding != 0) return *pending;
  config::NodeKey key = config::make_node_key();
  std::array<std::uint8_t, sizeof key.founding> random{};
  config::fill_random(random);
  key.founding = (std::bit_cast<std::int64_t>(random) & INT64_MAX) | 2;  // 0 and 1 are reserved.
  return key;
}

// Whether an adoption was interrupted after it had marked its stores and installed its keys.
bool is_nearly_adopted(const LocalCluster& local, const config::Cluster& cluster) {
  const auto pending = config::read_node_key(pending_key_file(local));
  const auto installed = config::read_node_key(cluster.node_key);
  return pending.ok() && installed.ok() && pending->founding != 0 &&
         pending->founding == installed->founding;
}

// Keys that lie outside the folder may still be those of the cluster that it was copied from.
Status install_keys(const LocalCluster& local, const config::Cluster& cluster,
                    const config::NodeKey& key) {
  config::Cluster own = cluster;
  if (own.node_key.parent_path() != local.folder()) own.node_key = local.folder() / "node.key";
  if (own.client_key.parent_path() != local.folder())
    own.client_key = local.folder() / "client.key";
  Status status = config::write_key(own.client_key, *config::make_client_key(key, "", 0));
  if (status.ok()) status = config::write_key(own.node_key, key);
  if (status.ok() && own != cluster) status = config::write_cluster(local.config_file(), own);
  if (status.ok()) config::Order(local.config_file(), cluster.id).discard();
  return status;
}

Result<Adoption> choose_stores(const std::map<NodeId, StoreFacts>& stores, FoundingId pending,
                               bool are_marked) {
  Adoption choice;
  for (const auto& [node, facts] : stores) {
    const bool is_chosen =
        are_marked ? facts.founding == pending : facts.provenance != Provenance::kOriginal;
    (is_chosen ? choice.adopted : choice.passed_over).push_back(node);
  }
  if (choice.adopted.empty()) std::swap(choice.adopted, choice.passed_over);
  std::map<FoundingId, std::vector<NodeId>> histories;
  for (const NodeId node : choice.adopted)
    histories[stores.at(node).founding.value_or(pending)].push_back(node);
  histories.erase(pending);
  if (histories.size() <= 1) return choice;
  return fault(Code::kInvalid,
               "the stores of {} and of {} have different histories, as the cluster was restored "
               "between their backups. Nothing changed; give every node its folder of one backup",
               name_of(histories.begin()->second), name_of(histories.rbegin()->second));
}

os::Path unused_path(const os::Path& folder, std::string_view stem) {
  for (int count = 1;; ++count) {
    os::Path path = folder / fmt::format("{}-{}", stem, count);
    if (std::error_code error; !std::filesystem::exists(path, error)) return path;
  }
}

// Nodes on other machines may only be out of reach, and the operator then still needs these.
Result<os::Path> keep_old_keys(const LocalCluster& local, const config::Cluster& cluster) {
  const os::Path folder = unused_path(local.folder(), "old-keys");
  Status status = os::make_folder(folder);
  if (const auto key = config::read_node_key(cluster.node_key); key.ok() && status.ok())
    status = config::write_key(folder / "node.key", *key);
  if (const auto key = config::read_client_key(cluster.client_key); key.ok() && status.ok())
    status = config::write_key(folder / "client.key", *key);
  if (!status.ok()) return status;
  return folder;
}

Status move_store_aside(const os::Path& folder) {
  const os::Path aside = unused_path(folder, "old-store");
  std::error_code error;
  std::filesystem::rename(folder / node::kStoreFolder, aside, error);
  if (error) return os::system_fault(error.value(), "make " + aside.string());
  fmt::print(
      stderr,
      "The store in {} is not one that the cluster was restored from, so the node copies its "
      "data from the others. Delete {} unless you need it.\n",
      folder.string(), aside.string());
  return {};
}

}  // namespace

Status check_all_are_down(const os::Path& cluster_file) {
  const LocalCluster local = LocalCluster::around(cluster_file);
  const auto cluster = config::read_cluster(cluster_file);
  if (!cluster.ok()) return cluster.status();
  std::vector<NodeId> running = config::ids_of(cluster->nodes);
  std::map<NodeId, Result<Nothing>> replies;
  if (const auto connection = Connection::open(cluster_file); connection.ok())
    replies = (*connection)->ask_each(running, node::CheckFolder{});
  std::erase_if(running, [&](NodeId node) {
    return !local.process_of(node) && !(replies.contains(node) && replies.at(node).ok());
  });
  if (running.empty()) return {};
  return fault(Code::kBusy, "stop {} first. Nothing changed", name_of(running));
}

Result<Adoption> adopt(const LocalCluster& local, bool with_shares) {
  const auto cluster = config::read_cluster(local.config_file());
  if (!cluster.ok()) return cluster.status();
  if (const auto old = config::read_client_key(cluster->client_key); old.ok() && !old->user.empty())
    return fault(Code::kDenied, "only the operator's folder can be restored. Nothing changed");
  config::NodeKey key = pending_or_new_key(local);
  key.ends_shares = !with_shares;
  auto choice = choose_stores(inspect_stores(local, *cluster), founding_of(key),
                              is_nearly_adopted(local, *cluster));
  if (!choice.ok()) return choice;
  if (choice->adopted.empty()) {
    const auto kept = keep_old_keys(local, *cluster);
    if (!kept.ok()) return kept.status();
    choice->old_keys = *kept;
  }
  std::map<NodeId, std::unique_ptr<storage::RealDisk>> disks;
  for (const NodeId node : choice->adopted) {
    auto disk = open_own_store(*cluster, node, local.node_folder(node));
    if (!disk.ok()) return disk.status();
    disks[node] = std::move(*disk);
  }
  // Nodes that were added after the backup would go on serving the old keys.
  std::vector<NodeId> others = local.nodes_present();
  std::erase_if(others, [&](NodeId node) { return disks.contains(node); });
  Status status = local.stop(others).status();
  if (status.ok()) status = config::write_key(pending_key_file(local), key);
  for (const auto& [node, disk] : disks) {
    if (status.ok()) status = mark_as_adopted(*disk, *cluster, node, key);
  }
  if (status.ok()) status = install_keys(local, *cluster, key);
  // Last, so that no copy ever serves with the old keys.
  for (const auto& [node, disk] : disks) {
    if (status.ok()) status = server::make_original(*disk);
  }
  if (!status.ok()) return status;
  std::error_code error;
  std::filesystem::remove(pending_key_file(local), error);
  if (error) return os::system_fault(error.value(), "remove " + pending_key_file(local).string());
  return choice;
}

Status adopt_folder(const os::Path& cluster_file, NodeId node, const os::Path& folder) {
  const auto cluster = config::read_cluster(cluster_file);
  if (!cluster.ok()) return cluster.status();
  const auto key = config::read_node_key(cluster->node_key);
  if (!key.ok()) return key.status();
  const auto facts = inspect_store(folder);
  if (!facts) return fault(Code::kNotFound, "{} holds no node's store", folder.string());
  if (key->founding == 0 ||
      (facts->founding == founding_of(*key) && facts->provenance == Provenance::kCopy)) {
    return fault(Code::kInvalid,
                 "{} is not a new key. Nothing changed. First run `tarn restore --adopt` on the "
                 "operator's folder, and install the node.key that it makes",
                 cluster->node_key.string());
  }
  const auto disk = open_own_store(*cluster, node, folder);
  if (!disk.ok()) return disk.status();
  // The new key refuses the store until it has its mark, so this can be repeated.
  const Status noted = server::make_original(**disk);
  return noted.ok() ? mark_as_adopted(**disk, *cluster, node, *key) : noted;
}

Status settle_stores(const LocalCluster& local, bool starts_all) {
  const auto cluster = config::read_cluster(local.config_file());
  if (!cluster.ok()) return cluster.status();
  const auto key = config::read_node_key(cluster->node_key);
  if (!key.ok()) return {};  // The nodes will say so, unless they are running.
  std::vector<NodeId> idle_copies;
  std::size_t members = 0;
  std::vector<NodeId> left_over;
  for (const auto& [node, facts] : inspect_stores(local, *cluster)) {
    if (facts.provenance == Provenance::kCopy && !local.process_of(node))
      idle_copies.push_back(node);
    if (facts.founding == founding_of(*key)) {
      ++members;
    } else if (facts.founding && key->founding != 0 && !local.process_of(node)) {
      left_over.push_back(node);
    }
  }
  const bool is_begun = is_nearly_adopted(local, *cluster);
  if (idle_copies.size() == cluster->nodes.size() || is_begun) {
    const bool with_shares = is_begun && !key->ends_shares;
    if (const auto adoption = adopt(local, with_shares); !adoption.ok()) return adoption.status();
    fmt::print(stderr, "{} is a copy, so it is now a cluster of its own, with new keys{}.\n",
               local.folder().string(), with_shares ? "" : " and no shares");
    return {};
  }
  if (2 * members < cluster->nodes.size()) left_over.clear();  // Their nodes will refuse them.
  for (const NodeId node : left_over) {
    if (Status moved = move_store_aside(local.node_folder(node)); !moved.ok()) return moved;
    std::erase(idle_copies, node);
  }
  // Some groups would catch up and others wait, and the copies would be of no one moment any more.
  if (!starts_all || 2 * idle_copies.size() < cluster->nodes.size()) return {};
  return fault(Code::kNoMajority, "no node was started, as {}, and start the nodes with --only",
               explain_copies(idle_copies));
}

}  // namespace tarn::cli
