#include "cli/store_connection.hpp"

#include "node/members.hpp"

namespace tarn::cli {

Result<std::unique_ptr<StoreConnection>> StoreConnection::open(const os::Path& cluster_file) {
  auto connection = Connection::open(cluster_file);
  if (!connection.ok()) return connection.status();
  auto store = std::make_unique<StoreConnection>(std::move(*connection));
  for (const auto step : {&store::Client::connect, &store::Client::refresh_map}) {
    if (const auto done = store->ask(step); !done.ok()) return done.status();
  }
  return store;
}

StoreConnection::StoreConnection(std::unique_ptr<Connection> connection)
    : connection_(std::move(connection)),
      file_(connection_->cluster()),
      client_(connection_->transport(), connection_->node_ids(),
              {.on_map =
                   [this](const catalog::ClusterMap& map) {
                     connection_->set_nodes(node::nodes_of(map));
                   },
               .user = connection_->user()}) {}

}  // namespace tarn::cli
