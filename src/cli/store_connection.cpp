#include "cli/store_connection.hpp"

#include "node/members.hpp"

namespace tarn::cli {

Result<std::unique_ptr<StoreConnection>> StoreConnection::open(const os::Path& cluster_file,
                                                               std::optional<Duration> wait) {
  auto connection = Connection::open(cluster_file);
  if (!connection.ok()) return connection.status();
  auto store = std::make_unique<StoreConnection>(std::move(*connection), wait);
  const Scheduler& clock = store->connection().transport().scheduler();
  for (const Time began = clock.now();; store->connection().sleep(std::chrono::seconds(1))) {
    Result<Nothing> done = store->ask(&store::Client::connect);
    if (done.ok()) done = store->ask(&store::Client::refresh_map);
    if (done.ok()) return store;
    if (!wait || done.code() != Code::kUnreachable || clock.now() - began >= *wait)
      return done.status();
  }
}

StoreConnection::StoreConnection(std::unique_ptr<Connection> connection,
                                 std::optional<Duration> wait)
    : connection_(std::move(connection)),
      file_(connection_->cluster()),
      client_(connection_->transport(), connection_->node_ids(),
              {.deadline = wait.value_or(store::ClientOptions().deadline),
               .on_map =
                   [this](const catalog::ClusterMap& map) {
                     connection_->set_nodes(node::nodes_of(map));
                   },
               .user = connection_->user()}) {}

}  // namespace tarn::cli
