// Measures a cluster of many nodes on this machine.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <functional>
#include <nlohmann/json.hpp>
#include <set>
#include <tarn/tarn.hpp>
#include <thread>

#include "support/local_cluster.hpp"
#include "support/samples.hpp"
#include "support/usage.hpp"

namespace tarn::testing {
namespace {

using namespace std::chrono_literals;

constexpr double kMiB = 1 << 20;
constexpr int kRepeats = 21;

struct Bench {
  const LocalCluster& cluster;
  std::vector<pid_t> nodes;
  std::vector<std::string> nightly_options;

  // Each node runs `iterations` of it.
  tarn::Domain<1> spread(Index iterations) const {
    return tarn::Domain{iterations * cluster.size()}.distributed(tarn::Distribution::block,
                                                                 {iterations});
  }

  template <class Measure>
  Samples each_node(Measure measure) const {
    Samples samples;
    for (const pid_t node : nodes) samples.add(static_cast<double>(measure(node)));
    return samples;
  }
};

void report(const std::string& what, Samples samples, double unit = 1) {
  fmt::print("{}: median {:.3g}, least {:.3g}, most {:.3g}\n", what, samples.percentile(50) / unit,
             samples.percentile(0) / unit, samples.percentile(100) / unit);
}

void require(bool right, const char* what) {
  if (!right) throw std::runtime_error(fmt::format("{} gave a wrong answer", what));
}

Samples repeated(const std::function<void()>& work) {
  Samples samples;
  for (int run = 0; run < kRepeats; ++run) samples.add(milliseconds_of(work));
  return samples;
}

void sum_indices(const Bench& bench) {
  const Index nodes = bench.cluster.size();
  const Index sum = tarn::reduce(bench.spread(1), tarn::sum, [](Index k) { return k; });
  require(sum == nodes * (nodes - 1) / 2, "a reduction");
}

void idle(const Bench& bench) {
  std::this_thread::sleep_for(5s);
  std::map<pid_t, std::chrono::nanoseconds> before;
  for (const pid_t node : bench.nodes) before[node] = processor_time(node);
  const double watched_ms = milliseconds_of([] { std::this_thread::sleep_for(5s); });
  const auto used = [&](pid_t node) { return (processor_time(node) - before[node]).count(); };
  report("an idle node's % of a core", bench.each_node(used), watched_ms * 1e4);
  report("an idle node's resident MiB", bench.each_node(resident_bytes), kMiB);
  report("an idle node's threads", bench.each_node(thread_count));
  report("an idle node's sockets", bench.each_node(socket_count));
}

void loops(const Bench& bench) {
  const auto empty = [&] { tarn::forall(bench.spread(1), [](Index) {}); };
  fmt::print("the first loop, which starts the workers: {:.0f} ms\n", milliseconds_of(empty));
  report("ms for an empty loop", repeated(empty));
  report("ms for a reduction", repeated([&] { sum_indices(bench); }));
  fmt::print("the caller's sockets: {}\n", socket_count(getpid()));

  const auto workers = tarn::create<int>("scale/workers", bench.spread(1));
  report("ms for an empty loop, with an array open on every node", repeated(empty));
  report("ms for a loop that saves a write on every node", repeated([&] {
           tarn::forall(workers.domain(), [=](Index k) { workers(k) = getpid(); });
         }));
  const std::vector<int> all = workers.get();
  fmt::print("workers that ran iterations: {}\n", std::set(all.begin(), all.end()).size());
  tarn::remove("scale/workers");
}

// Node 0 relays for its branch of the tree. The loop needs it no more than any other node.
void faults(const Bench& bench) {
  const auto timed_sum = [&] { return milliseconds_of([&] { sum_indices(bench); }); };
  sum_indices(bench);
  bench.cluster.pause(0);
  const double paused = timed_sum();
  fmt::print("a reduction with a relay paused: {:.0f} ms, and the next {:.0f} ms\n", paused,
             timed_sum());
  Samples later;
  for (int run = 0; run < kRepeats; ++run) {
    std::this_thread::sleep_for(200ms);
    later.add(timed_sum());
  }
  report("ms for later ones", later);
  bench.cluster.resume(0);
  std::this_thread::sleep_for(3s);
  sum_indices(bench);
  bench.cluster.kill(0);
  const double dead = timed_sum();
  fmt::print("a reduction with a relay dead: {:.0f} ms, and the next {:.0f} ms\n", dead,
             timed_sum());
  bench.cluster.restart();
}

// Runs `work` while another thread reads an element, and reports what the caller went through.
void beside_reads(const std::string& what, const std::function<void()>& work) {
  const auto flag = tarn::open<int, 1>("scale/flag");
  Samples reads;
  const std::size_t before = resident_bytes(getpid());
  std::size_t most = before;
  std::jthread reader([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(2ms)) {
      reads.add(milliseconds_of([&] { require(flag(0) == 0, "a read"); }));
      most = std::max(most, resident_bytes(getpid()));
    }
  });
  const double taken = milliseconds_of(work);
  reader = {};
  fmt::print("{}: {:.0f} ms; the caller grew by {:.0f} MiB\n", what, taken,
             static_cast<double>(most - before) / kMiB);
  report("ms for its reads meanwhile", reads);
}

void large_results(const Bench& bench) {
  constexpr Index kWords = 1 << 17;
  tarn::create<int>("scale/flag", tarn::Domain{1});
  const auto source = tarn::create<Index>("scale/source", bench.spread(kWords));
  tarn::forall(source.domain(), [=](Index k) { source(k) = k; });
  std::vector<Index> copy(source.domain().size());
  beside_reads("getting 1 MiB from each node", [&] {
    source.get({{0}, {std::ssize(copy)}}, copy);
  });
  for (Index k = 0; k < std::ssize(copy); ++k) require(copy[k] == k, "a get");
  tarn::remove("scale/source");
  tarn::remove("scale/flag");
}

void time_restart(const Bench& bench) {
  bench.cluster.kill(1);
  fmt::print("restarting a node, until it has caught up: {:.0f} ms\n",
             milliseconds_of([&] { bench.cluster.restart(); }));
}

void vast_array(const Bench& bench) {
  constexpr Index kLevels = 128;
  constexpr Index kRows = 131'072;
  constexpr Index kColumns = 229'376;  // Of doubles, that is 30.8 TB.
  constexpr Index kWrites = 100'000;
  tarn::Array<double, 3> vast;
  fmt::print("creating 30.8 TB: {:.1f} ms\n", milliseconds_of([&] {
               vast = tarn::create<double>("scale/vast", tarn::Domain{kLevels, kRows, kColumns});
             }));
  const auto point = [](Index k) {
    return tarn::Point<3>{k % kLevels, k * 7919 % kRows, k * 104'729 % kColumns};
  };
  fmt::print("a loop of {} scattered writes to it: {:.0f} ms\n", kWrites, milliseconds_of([&] {
               tarn::forall(tarn::Domain{kWrites},
                            [=](Index k) { vast[point(k)] = static_cast<double>(k); });
             }));
  Index next = 0;
  report("ms to read one of them", repeated([&] {
           next += kWrites / (kRepeats + 1);
           require(vast[point(next)] == static_cast<double>(next), "a read");
         }));
  report("a node's resident MiB", bench.each_node(resident_bytes), kMiB);
  time_restart(bench);
  tarn::remove("scale/vast");
}

void run_nightly(const Bench& bench) {
  std::vector<std::string> arguments = bench.nightly_options;
  arguments.insert(arguments.begin(), built("nightly"));
  const Outcome outcome = Process(bench.cluster.command(arguments)).wait(30min);
  fmt::print("{}{}", outcome.out, outcome.err);
  require(outcome.exit_code == 0, "the nightly run");
}

// One node is killed, and then another is paused. Both stay away until the run has ended.
void nightly_with_faults(const Bench& bench) {
  const int far_node = bench.cluster.size() / 2;
  std::jthread faults([&] {
    std::this_thread::sleep_for(3s);
    bench.cluster.kill(0);
    std::this_thread::sleep_for(3s);
    bench.cluster.pause(far_node);
  });
  run_nightly(bench);
  faults.join();
  bench.cluster.resume(far_node);
  bench.cluster.restart();
}

void nightly(const Bench& bench) {
  std::map<pid_t, std::size_t> sockets;
  std::jthread watcher([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1s))
      for (const pid_t node : bench.nodes)
        sockets[node] = std::max(sockets[node], socket_count(node));
  });
  run_nightly(bench);
  watcher = {};
  report("a busy node's sockets", bench.each_node([&](pid_t node) { return sockets[node]; }));
  report("a busy node's resident MiB", bench.each_node(peak_resident_bytes), kMiB);
  const auto status = nlohmann::json::parse(bench.cluster.tarn({"status", "--json"}).out);
  Samples held;
  for (const auto& node : status["nodes"]) held.add(node.value("bytes_held", 0.0));
  report("MiB of blocks on a node", held, kMiB);
  time_restart(bench);
}

int measure(int count, char** arguments) {
  const std::map<std::string, void (*)(const Bench&)> parts{
      {"idle", idle},
      {"loops", loops},
      {"results", large_results},
      {"nightly", nightly},
      {"vast", vast_array},
      {"faults", faults},
      {"nightly-faults", nightly_with_faults}};
  int nodes = 200;
  std::string lat = "512";
  std::string lon = "640";
  std::string cycles = "4";
  std::vector<std::string> chosen{"idle", "loops", "results", "nightly", "faults"};
  CLI::App app("Measures a cluster of many nodes on this machine");
  app.add_option("--nodes", nodes)->capture_default_str();
  app.add_option("--lat", lat, "Of the nightly run")->capture_default_str();
  app.add_option("--lon", lon, "Of the nightly run")->capture_default_str();
  app.add_option("--cycles", cycles, "Of the nightly run")->capture_default_str();
  app.add_option("parts", chosen)->check(CLI::IsMember(parts))->capture_default_str();
  CLI11_PARSE(app, count, arguments);
  setlinebuf(stdout);

  std::optional<LocalCluster> cluster;
  const std::vector<std::string> options{"--threads", "1"};
  fmt::print("starting {} nodes: {:.0f} ms\n", nodes,
             milliseconds_of([&] { cluster.emplace(nodes, options); }));
  setenv("TARN_CLUSTER", cluster->config().c_str(), 1);
  for (const std::string& part : chosen) {
    Bench bench{*cluster, {}, {"--lat", lat, "--lon", lon, "--cycles", cycles}};
    for (int node = 0; node < nodes; ++node) bench.nodes.push_back(cluster->pid(node));
    parts.at(part)(bench);
  }
  return 0;
}

}  // namespace
}  // namespace tarn::testing

int main(int count, char** arguments) try {
  return tarn::testing::measure(count, arguments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
