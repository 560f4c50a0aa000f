// Round trips and throughput over loopback. Two nodes and their workers each have a thread.
#include <array>
#include <ctime>
#include <deque>
#include <future>
#include <thread>

#include "net/sockets.hpp"

namespace tarn::net {
namespace {

constexpr Method kTake = 600;
constexpr Method kEcho = 601;
constexpr ProgramId kProgram{1};
constexpr Duration kTimePerCase = std::chrono::seconds(1);

struct Case {
  std::size_t bytes;
  int in_flight;
};
constexpr std::array<Case, 5> kCases = {
    {{64, 1}, {1 << 10, 64}, {16 << 10, 64}, {100 << 10, 64}, {512 << 10, 64}}};

// Stands for a process.
struct Process {
  explicit Process(unsigned cores = 1) : loop(1, cores) {}
  ~Process() { loop.stop(); }

  // Holds requests for a while, as a node does until they are on disk.
  void start() {
    transport->serve(kTake, [recent = std::array<Buffer, 128>(), next = std::size_t{0}](
                                const Caller&, Buffer bytes, const Responder& respond) mutable {
      recent[next++ % recent.size()] = std::move(bytes);
      if (next % recent.size() == 0) recent = {};
      respond(Payload{});
    });
    transport->serve(kEcho, [](const Caller&, Buffer bytes, const Responder& respond) {
      respond(Payload{std::move(bytes)});
    });
    thread = std::jthread([this] { loop.run(); });
  }

  EventLoop loop;
  std::unique_ptr<Transport> transport;
  std::jthread thread;
};

// Keeps `in_flight` calls going for a while, and returns how many were answered.
std::size_t make_calls(Process& from, const std::vector<Request>& requests, int in_flight) {
  const Time end = from.loop.now() + kTimePerCase;
  std::size_t answered = 0;
  std::promise<void> finished;
  int running = in_flight;
  std::size_t made = 0;
  Task call;
  call = [&] {
    from.transport->call(requests[made++ % requests.size()], {}, [&](const Result<Buffer>& reply) {
      TARN_CHECK(reply.ok());
      ++answered;
      if (from.loop.now() < end) return call();
      if (--running == 0) finished.set_value();
    });
  };
  for (int count = 0; count < in_flight; ++count) from.loop.post(call);
  finished.get_future().wait();
  return answered;
}

void measure(std::string_view route, Process& from, Address to) {
  for (const auto [bytes, in_flight] : kCases) {
    const Request request{to, kTake, Lane::kBulk, {Buffer::adopt(std::string(bytes, 'x'))}};
    const Time began = from.loop.now();
    const std::clock_t cpu_began = std::clock();
    const auto calls = static_cast<double>(make_calls(from, {request}, in_flight));
    const double seconds = std::chrono::duration<double>(from.loop.now() - began).count();
    const double cpu_seconds = static_cast<double>(std::clock() - cpu_began) / CLOCKS_PER_SEC;
    fmt::print("{:<22}{:>8}{:>10}{:>10.0f}{:>8.2f}{:>10.1f}{:>8.1f}\n", route, bytes, in_flight,
               calls / seconds, calls * bytes / seconds / 1e9, in_flight * seconds / calls * 1e6,
               cpu_seconds / calls * 1e6);
  }
}

void attach(NodeTransport& node, NodeId id, Process& worker) {
  auto sockets = make_worker_sockets();
  TARN_CHECK(sockets.ok());
  node.attach_worker(kProgram, "", std::move(sockets->first));
  worker.transport =
      make_worker_transport(worker.loop, {id, kProgram}, std::move(sockets->second), nullptr);
}

void run(bool encrypt) {
  const config::NodeKey key = config::make_node_key();
  config::Cluster cluster{.id = 1, .nodes = {{NodeId{0}, "127.0.0.1"}, {NodeId{1}, "127.0.0.1"}}};
  std::array<Process, 2> nodes;
  std::array<Process, 2> workers;
  for (const std::uint32_t index : {1, 0}) {  // The caller comes last, and so knows both ports.
    auto node = make_node_transport(nodes[index].loop, cluster, NodeId{index}, key,
                                    {.encrypt_loopback = encrypt});
    TARN_CHECK(node.ok());
    cluster.nodes[index].port = (*node)->port();
    attach(**node, NodeId{index}, workers[index]);
    nodes[index].transport = std::move(*node);
    nodes[index].start();
    workers[index].start();
  }
  measure(encrypt ? "node to node, TLS" : "node to node", nodes[0], {NodeId{1}});
  measure(encrypt ? "worker to worker, TLS" : "worker to worker", workers[0],
          {NodeId{1}, kProgram});
}

// One node exchanges blobs with many, under TLS, to find how much it can move.
void find_limit(unsigned cores) {
  constexpr std::uint32_t kPeers = 8;
  constexpr std::size_t kBytes = 512 << 10;
  const config::NodeKey key = config::make_node_key();
  config::Cluster cluster{.id = 1};
  std::deque<Process> nodes;
  std::vector<Request> requests;
  for (std::uint32_t index = 0; index <= kPeers; ++index) {  // The last one calls.
    cluster.nodes.push_back({NodeId{index}, "127.0.0.1"});
    Process& process = nodes.emplace_back(index == kPeers ? cores : 1);
    auto node =
        make_node_transport(process.loop, cluster, NodeId{index}, key, {.encrypt_loopback = true});
    TARN_CHECK(node.ok());
    cluster.nodes.back().port = (*node)->port();
    process.transport = std::move(*node);
    process.start();
    if (index == kPeers) break;
    requests.push_back(
        {{NodeId{index}}, kEcho, Lane::kBulk, {Buffer::adopt(std::string(kBytes, 'x'))}});
  }
  const auto calls = static_cast<double>(make_calls(nodes.back(), requests, 8 * kPeers));
  fmt::print("a node of {} cores moves {:.2f} GB/s each way with TLS\n", cores,
             calls * kBytes / std::chrono::duration<double>(kTimePerCase).count() / 1e9);
}

}  // namespace
}  // namespace tarn::net

int main() {
  fmt::print("{:<22}{:>8}{:>10}{:>10}{:>8}{:>10}{:>8}\n", "route", "bytes", "in flight", "calls/s",
             "GB/s", "trip us", "CPU us");
  tarn::net::run(false);
  tarn::net::run(true);
  for (const unsigned cores : {1, 4, 16}) tarn::net::find_limit(cores);
}
