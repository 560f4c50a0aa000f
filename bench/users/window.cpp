#include "window.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <sstream>
#include <tarn/tarn.hpp>
#include <thread>

#include "base/os/process.hpp"
#include "clients.hpp"
#include "support/samples.hpp"

namespace tarn::testing {
namespace {

using namespace std::chrono_literals;
using std::this_thread::sleep_for;

constexpr int kEndless = 1000;  // Cycles.
constexpr Index kArchiveElements = 4 << 20;

// If there are enough cores, the nodes' threads have one each, and programs have the rest, as on a
// machine of their own.
template <class Work>
auto on_nodes_cores(std::size_t threads, Work work) {
  static const std::vector<int> kCores = os::allowed_cores();
  const bool are_enough = kCores.size() > threads;
  os::keep_to_cores(std::span(kCores).first(are_enough ? threads : kCores.size()));
  const absl::Cleanup at_end = [&] {
    os::keep_to_cores(std::span(kCores).subspan(are_enough ? threads : 0));
  };
  return work();
}

LocalCluster cluster_with(const std::string& memory, int nodes = 3, int threads = 1) {
  return on_nodes_cores(nodes * threads, [&] {
    return LocalCluster(nodes, {"--threads", std::to_string(threads), "--memory", memory});
  });
}

class Timer {
 public:
  Timer(const LocalCluster& cluster, const Window& window)
      : repeats_(window.repeats),
        command_(nightly_of(cluster, "", window.size)),
        lines_(reference_lines(window.size)),
        alone_(time(command_)) {
    report("alone", alone_);
  }

  void time_reserved(const std::string& when) {
    report("reserved, " + when, time(reserved(command_)));
  }
  void time_normal(const std::string& when) { report(when, time(command_)); }

 private:
  Samples time(const Command& command) const {
    Samples seconds;
    for (int count = 0; count < repeats_; ++count) {
      seconds.add(seconds_of(command, lines_));
      sleep_for(2s);
    }
    return seconds;
  }

  void report(const std::string& when, Samples seconds) {
    fmt::print("  {}: {:.2f} s ({:.2f} to {:.2f}), {:.2f} times its time alone\n", when,
               seconds.percentile(50), seconds.percentile(0), seconds.percentile(100),
               seconds.percentile(50) / alone_.percentile(50));
  }

  const int repeats_;
  const Command command_;
  const std::string lines_;
  Samples alone_;
};

void beside_crowd(const Window& window, const std::string& memory) {
  fmt::print("a nightly run with --memory {}\n", memory);
  const LocalCluster cluster = cluster_with(memory);
  Timer timer(cluster, window);
  Crowd crowd(cluster, window.others, kEndless);
  sleep_for(12s);
  timer.time_reserved(fmt::format("beside {} runs", window.others));
  fmt::print("  the others saved {} cycles, all right\n", crowd.stop());
}

// Of the node and its workers.
double processor_seconds_of(pid_t node) {
  double seconds = os::processor_seconds(node);
  std::istringstream workers(read_text(fmt::format("/proc/{0}/task/{0}/children", node)));
  for (pid_t worker = 0; workers >> worker;) seconds += os::processor_seconds(worker);
  return seconds;
}

double percent_of_core(const LocalCluster& cluster) {
  const double before = processor_seconds_of(cluster.pid(0));
  sleep_for(4s);
  return (processor_seconds_of(cluster.pid(0)) - before) / 4 * 100;
}

Clients::KeyFor key_for(const LocalCluster& cluster) {
  return [&](int number) { return cluster.issue_key(fmt::format("client{}", number)).string(); };
}

void await_lines(const Process& program, int count) {
  const auto has_them = [&] { return std::ranges::count(program.out(), '\n') >= count; };
  if (!eventually(has_them, 1h)) throw std::runtime_error("a program is stuck: " + program.err());
}

}  // namespace

void beside_runs(const Window& window) { beside_crowd(window, "6G"); }

void beside_runs_in_short_memory(const Window& window) { beside_crowd(window, "800M"); }

void create_archive() {
  const auto archive = tarn::create<Index>("archive", tarn::Domain{kArchiveElements});
  tarn::forall(archive.domain(), [=](Index k) { archive(k) = k; });
  tarn::share("archive", tarn::kEverybody, tarn::Right::read);
}

void run_idle_program() {
  const auto archive = tarn::open<Index, 1>("archive");
  fmt::print("{}\n", tarn::reduce(archive.domain(), tarn::sum,
                                  [=](Index k) -> Index { return archive(k); }));
  std::fflush(stdout);
  while (true) ::pause();
}

void beside_idle_programs(const Window& window) {
  std::puts("a nightly run with --memory 1G");
  const LocalCluster cluster = cluster_with("1G");
  Timer timer(cluster, window);
  succeeded(run(cluster.command({built("bench-users"), "--role", "archive"})));
  fmt::print("  with no program, a node uses {:.1f}% of a core\n", percent_of_core(cluster));
  std::list<Process> programs;
  for (const std::size_t count : {19, 100, 500}) {
    while (programs.size() < count) {
      const std::string key = cluster.issue_key(fmt::format("user{}", programs.size() % 200));
      await_lines(programs.emplace_back(
                      Command{{built("bench-users"), "--role", "idle"}, {{"TARN_CLUSTER", key}}}),
                  1);
    }
    sleep_for(10s);
    fmt::print("  with {} idle programs, a node and its workers use {:.1f}% of a core\n", count,
               percent_of_core(cluster));
    timer.time_normal(fmt::format("beside {} idle programs", count));
  }
}

void queued_runs(const Window& window) {
  const LocalCluster cluster = cluster_with("800M");
  const int count = window.others + 1;
  const std::string lines = reference_lines(kSmallRun);
  double in_turn = 0;
  for (int number = 0; number < count; ++number)
    in_turn += seconds_of(nightly_of(cluster, fmt::format("user{}", number), kSmallRun), lines);
  const double together = milliseconds_of([&] { Crowd(cluster, count).finish(); }) / 1000;
  fmt::print(
      "{} runs with --memory 800M: {:.1f} s one after another, and {:.1f} s together: {:.2f} "
      "times\n",
      count, in_turn, together, together / in_turn);
}

void clients_at_peak(const Window& window) {
  const LocalCluster cluster = cluster_with("4G");
  Clients clients(cluster.config(), window.clients, {}, key_for(cluster));
  sleep_for(2s);
  clients.begin_phase("alone");
  sleep_for(8s);
  clients.begin_phase(fmt::format("while {} programs start", window.others + 1));
  Crowd crowd(cluster, window.others + 1, kEndless);
  sleep_for(8s);
  clients.begin_phase("beside them");
  sleep_for(20s);
  clients.begin_phase("... and a node is killed");
  cluster.kill(1);
  sleep_for(10s);
  clients.finish();
  fmt::print("the programs saved {} cycles, all right\n", crowd.stop());
}

void rehearse_night(const Window& window) {
  constexpr int kNodes = 4;
  const int threads = kNodes * window.scale;
  const NightlySize size{2 * window.scale * window.size.lat, 2 * window.size.lon, 6};
  const std::int64_t field_bytes = std::int64_t{size.lat} * size.lon * 32 * sizeof(double);
  const LocalCluster cluster =
      cluster_with(fmt::format("{}M", (field_bytes / 4 / kNodes) >> 20), kNodes, window.scale);
  const std::string lines = reference_lines(size);
  Command command = reserved(nightly_of(cluster, "", size));
  const double alone = seconds_of(command, lines);
  fmt::print("a night's run at four times memory takes {:.1f} s alone\n", alone);

  command.arguments.insert(command.arguments.end(), {"--daily", "00:00"});
  Clients clients(cluster.config(), window.clients, {{"TARN_WAIT", "600"}}, key_for(cluster));
  Crowd crowd(cluster, window.others, kEndless);
  sleep_for(10s);
  const double night =
      milliseconds_of([&] {
        clients.begin_phase("the night begins");
        Process first(command);
        await_lines(first, 1);
        clients.begin_phase("a node is lost, and rebuilt");
        cluster.kill(1);
        on_nodes_cores(threads, [&] { succeeded(cluster.tarn({"add", "--replace", "1"})); });
        await_lines(first, 2);
        clients.begin_phase("all lose power");
        for (const int node : {0, 2, 3, 4}) cluster.kill(node);
        sleep_for(std::chrono::seconds(window.outage_s));
        clients.begin_phase("the power is back");
        on_nodes_cores(threads, [&] { cluster.restart(); });
        await_lines(first, static_cast<int>(std::min<std::ptrdiff_t>(
                               std::ranges::count(first.out(), '\n') + 1, size.cycles)));
        clients.begin_phase("the caller is killed");
        first.signal(SIGKILL);
        seconds_of(command, lines);
      }) / 1000 -
      window.outage_s;
  clients.finish();
  fmt::print(
      "the night took {:.1f} s besides the outage, {:.2f} times its time alone, and its lines are "
      "right\n",
      night, night / alone);
  fmt::print("the others saved {} cycles, all right\n", crowd.stop());
}

}  // namespace tarn::testing
