// Measures many users on one cluster.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <future>
#include <tarn/tarn.hpp>
#include <thread>

#include "clients.hpp"
#include "support/local_cluster.hpp"
#include "support/samples.hpp"
#include "window.hpp"

namespace tarn::testing {
namespace {

using namespace std::chrono_literals;

struct Options {
  int nodes = 16;
  int threads = 2;
  int programs = 20;
  int clients = 200;
  bool changes = true;
  std::string lat = "1280";
  std::string lon = "2560";
  std::string cluster_file;
  std::optional<LocalCluster> own_cluster;
};

// For a program that uses the same cluster as this one.
Command on_cluster(std::vector<std::string> arguments) {
  return {std::move(arguments), {{"TARN_CLUSTER", std::getenv("TARN_CLUSTER")}}};
}

// Runs the nightly job over and over while it lives, and checks that the lines never change.
class NightlyRuns {
 public:
  explicit NightlyRuns(const Options& options)
      : command_(on_cluster({built("nightly"), "--lat", options.lat, "--lon", options.lon})),
        lines_(succeeded(run(command_)).out),
        seconds_(std::async(std::launch::async, [this] { return repeat(); })) {}
  ~NightlyRuns() { stopping_ = true; }

  void finish() {
    stopping_ = true;
    Samples seconds = seconds_.get();
    fmt::print("{} nightly runs meanwhile gave the same lines, in {:.1f} to {:.1f} s\n",
               seconds.count(), seconds.percentile(0), seconds.percentile(100));
  }

 private:
  Samples repeat() const {
    Samples seconds;
    while (!stopping_) {
      Outcome outcome;
      seconds.add(milliseconds_of([&] { outcome = succeeded(run(command_)); }) / 1000);
      if (outcome.out != lines_) throw std::runtime_error("a nightly run gave other lines");
    }
    return seconds;
  }

  const Command command_;
  const std::string lines_;
  std::atomic<bool> stopping_ = false;
  std::future<Samples> seconds_;
};

void equal_programs(const Options& options) {
  std::list<Process> programs;
  for (int number = 0; number < options.programs; ++number) {
    programs.emplace_back(on_cluster(
        {built("nightly"), "--lat", "512", "--lon", "640", "--name", fmt::format("{}", number)}));
  }
  Samples seconds;
  std::set<std::string> answers;
  for (Process& program : programs) {
    const Outcome outcome = succeeded(program.wait());
    answers.insert(outcome.out);
    seconds.add(std::stod(outcome.err.substr(outcome.err.rfind('=') + 1)));
  }
  if (answers.size() != 1) throw std::runtime_error("equal programs gave different lines");
  fmt::print("{} small nightly runs at once took {:.2f} to {:.2f} s: a ratio of {:.2f}\n",
             options.programs, seconds.percentile(0), seconds.percentile(100),
             seconds.percentile(100) / seconds.percentile(0));
}

// One loop reads an array that lies on every node, and the other writes it.
void time_tiny_loops(const tarn::Array<Index, 1>& values, const std::string& when) {
  Samples reading;
  Samples writing;
  for (Index round = 1; round <= 200; ++round) {
    writing.add(milliseconds_of(
        [&] { tarn::forall(values.domain(), [=](Index k) { values(k) = round; }); }));
    std::this_thread::sleep_for(5ms);
    Index sum = 0;
    reading.add(milliseconds_of([&] {
      sum = tarn::reduce(values.domain(), tarn::sum, [=](Index k) -> Index { return values(k); });
    }));
    if (sum != round * values.domain().size()) throw std::runtime_error("a tiny loop was wrong");
    std::this_thread::sleep_for(5ms);
  }
  for (auto [verb, taken] : {std::pair("reads", reading), std::pair("writes", writing)}) {
    fmt::print("a tiny loop that {}, {}: p50 {:.1f} ms, p99 {:.1f} ms\n", verb, when,
               taken.percentile(50), taken.percentile(99));
  }
}

void tiny_loops(const Options& options) {
  const auto values = tarn::create<Index>(
      "users/tiny", tarn::Domain{64 * options.nodes}.distributed(tarn::Distribution::block, {64}));
  time_tiny_loops(values, "alone");
  NightlyRuns nightly(options);
  time_tiny_loops(values, "beside a nightly run");
  nightly.finish();
}

void change_members(const LocalCluster& cluster, Clients& clients) {
  clients.begin_phase("... and a node is killed");
  cluster.kill(1);
  std::this_thread::sleep_for(4s);
  clients.begin_phase("... and each restarts in turn");
  cluster.restart();
  for (int node = 0; node < cluster.size(); ++node) {
    cluster.kill(node);
    cluster.restart();
  }
  clients.begin_phase("... and a node is added");
  succeeded(cluster.tarn({"add"}));
  std::this_thread::sleep_for(4s);
  clients.begin_phase("... and a node is drained");
  succeeded(cluster.tarn({"drain", "2"}));
  clients.begin_phase("... and a dead node is replaced");
  cluster.kill(3);
  succeeded(cluster.tarn({"add", "--replace", "3"}));
}

void element_clients(const Options& options) {
  Clients clients(options.cluster_file, options.clients);
  clients.begin_phase("alone");
  std::this_thread::sleep_for(4s);
  clients.begin_phase(fmt::format("beside {} programs", options.programs));
  equal_programs(options);
  clients.begin_phase("beside a nightly run");
  NightlyRuns nightly(options);
  if (options.changes && options.own_cluster) {
    change_members(*options.own_cluster, clients);
  } else {
    std::this_thread::sleep_for(4s);
  }
  clients.finish();
  nightly.finish();
}

int measure(int count, char** arguments) {
  const std::map<std::string, void (*)(const Options&)> parts{
      {"programs", equal_programs}, {"tiny", tiny_loops}, {"clients", element_clients}};
  const std::map<std::string, void (*)(const Window&)> window_parts{
      {"reserved", beside_runs},      {"short", beside_runs_in_short_memory},
      {"idle", beside_idle_programs}, {"queue", queued_runs},
      {"peak", clients_at_peak},      {"night", rehearse_night}};
  const std::map<std::string, void (*)()> roles{{"create", create_clients_arrays},
                                                {"count", print_counters},
                                                {"archive", create_archive},
                                                {"idle", run_idle_program}};
  Options options;
  Window window;
  std::string role;
  std::optional<int> client;
  std::vector<std::string> chosen{"reserved", "short", "idle", "queue", "peak"};
  CLI::App app("Measures many users on one cluster, by default on this machine");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", options.nodes)->check(CLI::Range(5, 1000));
  app.add_option("--threads", options.threads);
  app.add_option("--programs", options.programs)->check(CLI::Range(1, 200));
  app.add_option("--clients", options.clients)->check(CLI::Range(1, 4096));
  app.add_option("--lat", options.lat, "Of the nightly run beside the others");
  app.add_option("--lon", options.lon, "Of the nightly run beside the others");
  app.add_flag("!--no-changes", options.changes, "Kill, add and drain no nodes");
  app.add_option("--cluster", options.cluster_file, "The cluster.toml of running nodes to use")
      ->check(CLI::ExistingFile);
  app.add_option("--client", client)->group("");
  app.add_option("--role", role)->check(CLI::IsMember(roles))->group("");
  app.add_option("--repeats", window.repeats, "Of each timed run")->check(CLI::Range(1, 100));
  app.add_option("--scale", window.scale, "Of the night's field, threads and memory")
      ->check(CLI::Range(1, 100));
  app.add_option("--outage", window.outage_s, "The night's seconds without power")
      ->check(CLI::Range(0, 500));
  app.add_option(
         "parts", chosen,
         "programs, tiny and clients share a cluster, and clients must be the last of them. "
         "The others each make their own, and ignore --nodes, --threads, --lat and --lon")
      ->check(CLI::IsMember(parts) | CLI::IsMember(window_parts));
  CLI11_PARSE(app, count, arguments);
  if (client) {
    run_client(*client);
    return 0;
  }
  if (!role.empty()) {
    roles.at(role)();
    return 0;
  }
  setlinebuf(stdout);
  window.others = options.programs - 1;
  window.clients = options.clients;
  for (const std::string& part : chosen)
    if (window_parts.contains(part)) window_parts.at(part)(window);
  std::erase_if(chosen, [&](const std::string& part) { return window_parts.contains(part); });
  if (chosen.empty()) return 0;
  if (options.cluster_file.empty()) {
    const std::vector<std::string> threads{"--threads", std::to_string(options.threads)};
    options.cluster_file = options.own_cluster.emplace(options.nodes, threads).config();
  }
  setenv("TARN_CLUSTER", options.cluster_file.c_str(), 1);
  for (const std::string& part : chosen) parts.at(part)(options);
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
