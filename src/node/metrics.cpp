#include "node/metrics.hpp"

#include <absl/strings/numbers.h>
#include <httplib.h>
#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <thread>

#include "store/catalog/racks.hpp"

namespace tarn::node {
namespace {

using prometheus::Labels;
using replication::Role;

// One scrape's figures. The library escapes the labels' values.
class Figures {
 public:
  template <class Number>
  void gauge(const char* name, const char* help, Number value, const Labels& labels = {}) {
    prometheus::BuildGauge().Name(name).Help(help).Register(registry_).Add(labels).Set(
        static_cast<double>(value));
  }

  template <class Number>
  void counter(const char* name, const char* help, Number value, const Labels& labels = {}) {
    prometheus::BuildCounter().Name(name).Help(help).Register(registry_).Add(labels).Increment(
        static_cast<double>(value));
  }

  std::vector<prometheus::MetricFamily> all() const { return registry_.Collect(); }

 private:
  prometheus::Registry registry_;
};

// Prometheus drops a whole scrape that is not valid UTF-8, and a program's name can be any bytes.
std::string in_ascii(const std::string& name) {
  std::string text;
  for (const unsigned char byte : name) {
    text += byte > '~' || byte == '%' ? fmt::format("%{:02X}", byte)
                                      : std::string(1, static_cast<char>(byte));
  }
  return text;
}

void add_store(Figures& figures, const server::NodeStatus& store) {
  const auto count = [&](Role role) {
    return std::ranges::count(store.replicas, role, &replication::ReplicaStatus::role);
  };
  figures.gauge("tarn_log_writable", "Whether the node can write its log", store.log_health.ok());
  figures.gauge("tarn_replicas", "Replicas held", store.replicas.size());
  figures.gauge("tarn_replicas_leading", "Groups led", count(Role::kLeader));
  figures.gauge("tarn_replicas_recovering", "Replicas that lack their log or their blocks",
                store.incomplete.size());
  figures.gauge("tarn_held_bytes", "Block data on the disk", store.blobs.bytes_held);
  if (store.blobs.usage.room)
    figures.gauge("tarn_free_bytes", "Room left for block data", *store.blobs.usage.room);
  figures.gauge("tarn_blobs_missing", "Blocks still to be copied from other nodes",
                store.blobs.total_missing());
  figures.counter("tarn_written_bytes_total", "Block data written", store.blobs.bytes_written);
  figures.counter("tarn_blobs_corrupt_total", "Blocks found damaged", store.blobs.corrupt_found);
}

// Only its own groups are named, so that the series don't grow with the square of the nodes.
void add_racks(Figures& figures, const server::NodeStatus& store, const catalog::ClusterMap& map) {
  const std::map<GroupId, std::string> crowded = catalog::crowded_groups(map);
  figures.gauge("tarn_groups_crowded", "The cluster's groups with too many replicas in one rack",
                crowded.size());
  for (const replication::ReplicaStatus& replica : store.replicas) {
    const auto found = crowded.find(replica.group);
    if (found == crowded.end()) continue;
    const auto& [group, rack] = *found;
    figures.gauge("tarn_replica_crowded", "A replica whose group has too many in one rack", 1,
                  {{"group", group == kCatalogGroup ? "catalog" : std::to_string(number(group))},
                   {"rack", in_ascii(rack)}});
  }
}

void add_health(Figures& figures, const NodeStatus& status) {
  const placement::Measurements& measured = status.measurements;
  if (measured.link_bytes_per_s)
    figures.gauge("tarn_link_bytes_per_second", "What its link could carry",
                  *measured.link_bytes_per_s);
  if (measured.disk_bytes_per_s)
    figures.gauge("tarn_disk_bytes_per_second", "What its disk could write",
                  *measured.disk_bytes_per_s);
  const NodeId self = status.store.node;
  figures.gauge("tarn_set_aside", "Whether it is too slow to use",
                status.health.is_set_aside(self));
  if (const auto slow = status.health.slow.find(self); slow != status.health.slow.end()) {
    figures.gauge("tarn_slow_speed_ratio", "A slow resource's speed, over the median node's",
                  slow->second.speed, {{"resource", name_of(slow->second.resource)}});
  }
}

void add_worker(Figures& figures, const WorkerStatus& worker) {
  const Labels labels{{"program", fmt::format("{:016x}", number(worker.program))},
                      {"name", in_ascii(worker.label)},
                      {"user", worker.user}};
  figures.gauge("tarn_worker_memory_bytes", "A worker's own memory", worker.memory_bytes, labels);
  figures.counter("tarn_worker_cpu_seconds_total", "A worker's processor time",
                  worker.processor_seconds, labels);
  figures.gauge("tarn_worker_stalled", "Whether a worker has stopped", worker.stalled, labels);
  const Activity& calls = worker.activity;
  for (const auto& [place, count] :
       {std::pair("local", calls.local), {"fetched", calls.fetched}, {"shipped", calls.shipped}}) {
    Labels placed = labels;
    placed["place"] = place;
    figures.counter("tarn_program_calls_total", "A program's calls, on all nodes together", count,
                    placed);
  }
}

class Source {
 public:
  Source(std::function<Result<NodeStatus>()> status, std::function<catalog::ClusterMap()> map)
      : status_(std::move(status)), map_(std::move(map)) {}

  std::vector<prometheus::MetricFamily> collect() const {
    const Result<NodeStatus> status = status_();
    Figures figures;
    figures.gauge("tarn_serving", "Whether the node has read its disk", status.ok(),
                  {{"version", TARN_VERSION}});
    if (!status.ok()) return figures.all();
    figures.gauge("tarn_uptime_seconds", "Time since the node started", status->uptime_s);
    figures.counter("tarn_cpu_seconds_total", "The node's processor time, without its workers'",
                    status->processor_seconds);
    figures.gauge("tarn_cut_off", "Whether the node has lost all its peers", status->cut_off);
    for (const auto& [peer, detour] : status->unreachable) {
      figures.gauge("tarn_peer_unreachable", "A peer that doesn't answer the node directly", 1,
                    {{"peer", std::to_string(number(peer))},
                     {"through", detour ? std::to_string(number(*detour)) : ""}});
    }
    add_health(figures, *status);
    for (std::size_t kind = 0; kind < net::kTrafficKindNames.size(); ++kind) {
      figures.counter("tarn_sent_bytes_total", "Sent to other nodes and their workers",
                      status->sent.bytes[kind],
                      {{"kind", std::string(net::kTrafficKindNames[kind])}});
    }
    add_store(figures, status->store);
    add_racks(figures, status->store, map_());
    for (const WorkerStatus& worker : status->workers) add_worker(figures, worker);
    return figures.all();
  }

 private:
  std::function<Result<NodeStatus>()> status_;
  std::function<catalog::ClusterMap()> map_;
};

// "HOST:PORT" or "[IPV6]:PORT". There is no default host, as the metrics ask for no key.
bool bind_to(httplib::Server& server, const std::string& address) {
  const std::size_t colon = address.rfind(':');
  std::string host = colon == std::string::npos ? "" : address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  int port = 0;
  // The library's own options would let two nodes share a port.
  server.set_socket_options([](int socket) {
    const int on = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  return absl::SimpleAtoi(address.substr(colon + 1), &port) && port >= 0 && port <= UINT16_MAX &&
         !host.empty() && server.bind_to_port(host, port);
}

}  // namespace

Status serve_metrics(const std::string& address, std::function<Result<NodeStatus>()> status,
                     std::function<catalog::ClusterMap()> map) {
  constexpr std::size_t kThreads = 2;
  const auto server = std::make_shared<httplib::Server>();
  server->new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
  server->set_keep_alive_max_count(1);
  server->set_payload_max_length(0);
  server->Get("/metrics", [source = Source(std::move(status), std::move(map))](
                              const httplib::Request&, httplib::Response& response) {
    response.set_content(prometheus::TextSerializer().Serialize(source.collect()),
                         "text/plain; charset=utf-8");
  });
  if (!bind_to(*server, address)) {
    return fault(
        Code::kIo,
        "cannot serve metrics at {}, which must be a free HOST:PORT or [IPV6]:PORT of this machine",
        address);
  }
  std::thread([server] { server->listen_after_bind(); }).detach();
  return {};
}

}  // namespace tarn::node
