// A command's way to the catalog, with calls that block.
#pragma once

#include <memory>

#include "cli/connection.hpp"
#include "store/client/client.hpp"

namespace tarn::cli {

class StoreConnection {
 public:
  // Needs a majority of the catalog. The map is then current. With a `wait`, it and each operation
  // wait so long for nodes that are down.
  static Result<std::unique_ptr<StoreConnection>> open(const os::Path& cluster_file,
                                                       std::optional<Duration> wait = std::nullopt);

  explicit StoreConnection(std::unique_ptr<Connection> connection,
                           std::optional<Duration> wait = std::nullopt);

  Connection& connection() { return *connection_; }
  store::Client& client() { return client_; }
  // As it was read. The connection's own list of nodes follows the map.
  const config::Cluster& file() const { return file_; }
  const catalog::ClusterMap& map() const { return client_.map(); }

  // Runs an operation of store::Client to its end, as in ask(&store::Client::refresh_map).
  template <class T = Nothing, class Operation, class... Arguments>
  Result<T> ask(Operation operation, const Arguments&... arguments) {
    return connection_->await<T>([&](auto done) { (client_.*operation)(arguments..., done); });
  }
  // It goes on whenever the connection's loop runs.
  void refresh_map_in_background() {
    client_.refresh_map([](const Result<Nothing>&) {});
  }

 private:
  std::unique_ptr<Connection> connection_;
  config::Cluster file_;
  store::Client client_;
};

}  // namespace tarn::cli
