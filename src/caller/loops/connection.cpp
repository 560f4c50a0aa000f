#include "caller/loops/connection.hpp"

#include <thread>

#include "caller/loops/demand.hpp"

namespace tarn::loops {

Result<std::unique_ptr<Connection>> Connection::open(const std::filesystem::path& cluster_file,
                                                     Duration deadline,
                                                     std::optional<ProgramClass> asked) {
  const Result<config::Cluster> cluster = config::read_cluster(cluster_file);
  if (!cluster.ok()) return cluster.status();
  const Result<config::ClientKey> key = config::read_client_key(cluster->client_key);
  if (!key.ok()) return key.status();
  std::unique_ptr<Connection> connection(new Connection(cluster_file, *cluster, *key, deadline));
  if (Status connected = connection->connect(); !connected.ok()) return connected;
  const auto granted = [&] { return catalog::highest_class(*connection->map(), key->user); };
  if (asked > granted()) {  // The node that answered may have an old map.
    const Result<Nothing> fresh = connection->ask([&](store::Client& store, const Done<>& done) {
      store.refresh_map([&, done](const Result<Nothing>& result) {
        if (result.ok()) connection->learn(store.map());
        done(result);
      });
    });
    if (!fresh.ok()) return fresh.status();
  }
  const Result<ProgramClass> chosen = choose_class(asked, granted(), key->user);
  if (!chosen.ok()) return chosen.status();
  connection->class_ = *chosen;
  if (*chosen != ProgramClass::kNormal) connection->count_backups(0);
  return connection;
}

Status Connection::connect() {
  constexpr Duration kBetweenTries = std::chrono::seconds(1);
  for (const Time began = loop_.now();; std::this_thread::sleep_for(kBetweenTries)) {
    const Result<Nothing> connected = ask([&](store::Client& store, const Done<>& done) {
      store.connect([&, done](const Result<Nothing>& result) {
        if (result.ok()) learn(store.map());
        done(result);
      });
    });
    if (connected.code() != Code::kUnreachable ||
        transport_->is_time_to_give_up(loop_.now() - began, wait_.deadline()))
      return connected.status();
    wait_.explain(connected.status());
  }
}

Connection::Connection(const std::filesystem::path& cluster_file, const config::Cluster& cluster,
                       const config::ClientKey& key, Duration deadline)
    : path_(std::filesystem::absolute(cluster_file)),
      first_file_(cluster),
      file_(cluster),
      worker_memory_bytes_(cluster.memory_bytes),
      user_(key.user),
      wait_(loop_, deadline),
      transport_(net::make_client_transport(loop_, cluster, key)) {
  store_ = std::make_unique<store::Client>(
      *transport_, config::ids_of(cluster.nodes),
      store::ClientOptions{
          .deadline = deadline,
          .on_map = [this](const auto& map) { learn(map); },
          .user = key.user,
          .find_seeds = [this](auto done) { find_seeds(std::move(done)); },
          .on_wait = [this](const Status& obstacle) { wait_.explain(obstacle); },
          .on_snapshot_taken = [this](const Status& why) { wait_.tell(why.message); }});
}

void Connection::find_seeds(Done<std::vector<NodeId>> done) {
  const auto nodes = std::make_shared<std::vector<config::Node>>(file_.nodes);
  loop_.offload(
      [nodes, path = path_, id = file_.id] {
        const Result<config::Cluster> cluster = config::read_cluster(path);
        if (cluster.ok() && cluster->id == id) *nodes = cluster->nodes;
      },
      [this, nodes, done = std::move(done)] {
        file_.nodes = *nodes;
        if (const auto known = map()) list_members(*known);
        transport_->set_seeds(*nodes);
        done(config::ids_of(*nodes));
      });
}

void Connection::list_members(const catalog::ClusterMap& map) {
  std::vector<config::Node> nodes;
  nodes.reserve(map.members.size());
  for (const catalog::Member& member : map.members)
    nodes.push_back({member.id, member.host, member.port, member.machine, member.rack});
  transport_->set_nodes(config::with_listed_addresses(file_, std::move(nodes)));
}

void Connection::learn(const catalog::ClusterMap& map) {
  list_members(map);
  const std::lock_guard lock(mutex_);
  map_ = std::make_shared<catalog::ClusterMap>(map);
}

std::shared_ptr<const catalog::ClusterMap> Connection::map() const {
  const std::lock_guard lock(mutex_);
  return map_;
}

// The nodes lower the class to the user's highest.
void Connection::count_backups(int more) {
  loop_.post([this, more] {
    backups_ += more;
    store_->set_snapshots_class(backups_ > 0 ? ProgramClass::kReserved : class_);
  });
}

std::shared_ptr<void> Connection::begin_backup() {
  count_backups(1);
  return {nullptr, [this](void*) { count_backups(-1); }};
}

void Connection::tell_each(std::vector<net::Request> requests) {
  if (requests.empty()) return;
  loop_.post([this, requests = std::move(requests)]() mutable {
    transport_->call_each(std::move(requests), {}, [](std::size_t, const Result<Buffer>&) {});
  });
}

}  // namespace tarn::loops
