// Commits, reads and idling of three replicas, each on a thread, over loopback and on real files.
#include <array>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <future>
#include <thread>

#include "net/sockets.hpp"
#include "store/replication/host.hpp"
#include "store/storage/posix_disk.hpp"

namespace tarn::replication {
namespace {

constexpr std::uint32_t kNodes = 3;
constexpr std::uint32_t kGroups = 12;
constexpr GroupId kMeasured{0};  // Node 0 leads it.
constexpr auto kTimePerCase = std::chrono::seconds(2);

class Sink final : public StateMachine {
 public:
  Buffer apply(LogIndex /*index*/, const Buffer& /*entry*/) override { return {}; }
  Payload save() const override { return {}; }
  Status restore(LogIndex /*index*/, Buffer /*snapshot*/) override { return {}; }
  void on_leadership(bool /*leading*/) override {}
};

struct Node {
  ~Node() { loop.stop(); }

  void start(NodeId self, const std::string& folder) {
    auto opened = storage::open_posix_disk(fmt::format("{}/node-{}", folder, number(self)));
    TARN_CHECK(opened.ok());
    disk = std::move(*opened);
    host = make_host(self, *transport, *disk, [](GroupId) { return std::make_unique<Sink>(); });
    for (std::uint32_t group = 0; group < kGroups; ++group) {
      host->bootstrap(GroupId{group}, {NodeId{group % kNodes}, NodeId{(group + 1) % kNodes},
                                       NodeId{(group + 2) % kNodes}});
    }
    host->start([](const Result<Nothing>& started) { TARN_CHECK(started.ok()); });
    thread = std::jthread([this] { loop.run(); });
  }

  std::unique_ptr<storage::Disk> disk;
  net::EventLoop loop;
  std::unique_ptr<net::NodeTransport> transport;
  std::unique_ptr<Host> host;
  std::jthread thread;
};

// Keeps `in_flight` operations going for a while. Each is given a task to call when it ends.
void measure(Node& node, std::string_view name, int in_flight,
             const std::function<void(Task)>& operation) {
  const Time end = node.loop.now() + kTimePerCase;
  std::vector<double> micros;
  std::promise<void> finished;
  int running = in_flight;
  Task next;
  next = [&] {
    operation([&, began = node.loop.now()] {
      micros.push_back(std::chrono::duration<double, std::micro>(node.loop.now() - began).count());
      if (node.loop.now() < end) return next();
      if (--running == 0) finished.set_value();
    });
  };
  for (int count = 0; count < in_flight; ++count) node.loop.post(next);
  finished.get_future().wait();
  std::ranges::sort(micros);
  fmt::print("{:<16}{:>10}{:>12}{:>12.0f}{:>12.0f}\n", name, in_flight,
             micros.size() / kTimePerCase.count(), micros[micros.size() / 2],
             micros[micros.size() * 99 / 100]);
}

auto then(Task task) {
  return [task = std::move(task)](const auto& result) {
    TARN_CHECK(result.ok());
    task();
  };
}

void measure_all(Node& node) {
  fmt::print("{:<16}{:>10}{:>12}{:>12}{:>12}\n", "operation", "in flight", "a second", "median us",
             "99% us");
  for (const auto& [bytes, in_flight] : {std::pair{100, 1}, {100, 64}, {100, 4096}, {65536, 64}}) {
    const Buffer entry = Buffer::adopt(std::string(bytes, 'x'));
    measure(node, fmt::format("commit {} B", bytes), in_flight,
            [&](Task ended) { node.host->propose(kMeasured, entry, then(std::move(ended))); });
  }
  for (const int in_flight : {1, 1024}) {
    measure(node, "read", in_flight,
            [&](Task ended) { node.host->read_index(kMeasured, then(std::move(ended))); });
  }
}

void run(const std::string& folder) {
  const config::NodeKey key = config::make_node_key();
  config::Cluster cluster{.id = 1};
  for (std::uint32_t i = 0; i < kNodes; ++i) cluster.nodes.push_back({NodeId{i}, "127.0.0.1"});
  std::array<Node, kNodes> nodes;
  for (std::uint32_t i = 0; i < kNodes; ++i) {
    auto transport = net::make_node_transport(nodes[i].loop, cluster, NodeId{i}, key);
    TARN_CHECK(transport.ok());
    cluster.nodes[i].port = (*transport)->port();
    nodes[i].transport = std::move(*transport);
  }
  for (std::uint32_t i = 0; i < kNodes; ++i) {
    nodes[i].transport->set_nodes(cluster.nodes);
    nodes[i].start(NodeId{i}, folder);
  }
  std::this_thread::sleep_for(kTimePerCase);

  const std::clock_t before = std::clock();
  std::this_thread::sleep_for(kTimePerCase);
  const double busy = static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC;
  fmt::print("an idle node with {} replicas uses {:.2f}% of a core\n", kGroups,
             100 * busy / kTimePerCase.count() / kNodes);
  measure_all(nodes[0]);
}

}  // namespace
}  // namespace tarn::replication

int main() {
  std::string folder = std::filesystem::temp_directory_path() / "tarn-bench-XXXXXX";
  TARN_CHECK(mkdtemp(folder.data()) != nullptr);
  tarn::replication::run(folder);
  std::filesystem::remove_all(folder);
}
