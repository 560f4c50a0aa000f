#include "cli/connection.hpp"

#include "cli/first_start.hpp"

namespace tarn::cli {

os::Path pending_operators_key(const config::Cluster& cluster) {
  return os::Path(cluster.client_key) += ".new";
}

Status finish_rekeying(const config::Cluster& cluster) {
  const auto pending = config::read_client_key(pending_operators_key(cluster));
  if (!pending.ok()) return {};
  const auto nodes = config::read_node_key(cluster.node_key);
  if (!nodes.ok() || config::make_client_key(*nodes, "", 0)->secret != pending->secret) return {};
  const Status written = replace_key(cluster.client_key, *pending);
  if (std::error_code error; written.ok())
    std::filesystem::remove(pending_operators_key(cluster), error);
  return written;
}

Result<std::unique_ptr<Connection>> Connection::open(const os::Path& cluster_file) {
  auto cluster = config::read_cluster(cluster_file);
  if (cluster.code() == Code::kNotFound) {
    return fault(Code::kNotFound,
                 "there is no {}. Set TARN_CLUSTER to a cluster's cluster.toml, or start a cluster "
                 "with `tarn up --dir DIR --nodes 3`",
                 cluster_file.string());
  }
  if (!cluster.ok()) return cluster.status();
  if (Status finished = finish_rekeying(*cluster); !finished.ok()) return finished;
  const auto key = config::read_client_key(cluster->client_key);
  if (!key.ok()) return key.status();
  auto connection = std::make_unique<Connection>(cluster_file, std::move(*cluster), *key);
  if (Status delivered = deliver_order(*connection); !delivered.ok()) return delivered;
  return connection;
}

Connection::Connection(os::Path cluster_file, config::Cluster cluster, const config::ClientKey& key)
    : cluster_file_(std::move(cluster_file)),
      cluster_(std::move(cluster)),
      user_(key.user),
      transport_(net::make_client_transport(loop_, cluster_, key)) {}

std::vector<NodeId> Connection::node_ids() const { return config::ids_of(cluster_.nodes); }

void Connection::set_nodes(std::vector<config::Node> nodes) {
  cluster_.nodes = config::with_listed_addresses(cluster_, std::move(nodes));
  transport_->set_nodes(cluster_.nodes);
}

void Connection::sleep(Duration length) {
  loop_.after(length, [this] { loop_.stop(); });
  loop_.run();
}

}  // namespace tarn::cli
