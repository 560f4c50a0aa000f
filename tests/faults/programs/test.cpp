// fault-test: the long runs on real processes. See docs/guarantees.md.

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include <csignal>
#include <fstream>

#include "faults/lasting_faults.hpp"
#include "faults/nemesis.hpp"

namespace tarn::faults {
namespace {

using namespace std::chrono_literals;

constexpr int kFaultsPerLongOutage = 250;

int report(Rig& rig) {
  const testing::Outcome outcome = rig.finish();
  fmt::print("{}{}", outcome.out, outcome.err);
  return outcome.exit_code;
}

struct Course {
  int faults = 500;
  int rounds_per_change = 4;
  int seconds = 0;  // For no limit.
};

int inflict_faults(const RigOptions& options, const Course& course) {
  Rig rig(options);
  std::ofstream log(options.folder / "faults.log");
  Nemesis nemesis(rig, [&](const std::string& line) { log << line << std::endl; });
  int next_outage = kFaultsPerLongOutage / 2;
  const auto end = std::chrono::steady_clock::now() + 1s * course.seconds;
  const auto has_time = [&] {
    return course.seconds <= 0 || std::chrono::steady_clock::now() <= end;
  };
  for (int round = 1; nemesis.total() < course.faults && has_time(); ++round) {
    round % course.rounds_per_change == 0 ? nemesis.run_change() : nemesis.run_round();
    if (nemesis.total() < next_outage) continue;
    nemesis.outlast_deadline();
    next_outage += kFaultsPerLongOutage;
  }
  for (std::size_t round = 0; round < bad_links().size() && has_time(); ++round)
    nemesis.run_bad_link();
  for (const auto& [kind, count] : nemesis.counts()) fmt::print("{:>5}  {}\n", count, kind);
  fmt::print("{:>5}  faults in all, from seed {}\n\n", nemesis.total(), options.seed);
  return report(rig);
}

// In seconds, for each kind of operation, of those in flight between two instants.
std::map<std::string, double> longest_waits(const Record& record, Instant from, Instant to) {
  std::map<std::string, double> longest;
  for (const Attempt& attempt : record.attempts) {
    const history::Operation& operation = attempt.operation;
    if (operation.ended < from || operation.began > to) continue;
    double& wait = longest[operation.label];
    wait = std::max(wait, static_cast<double>(operation.ended - operation.began) / 1e9);
  }
  return longest;
}

int time_lasting_fault(RigOptions options, const LastingFault& fault, int rounds, int seconds) {
  options.folder /= fault.name;
  options.nodes = fault.nodes;
  options.machines = fault.machines;
  options.installed = fault.installed;
  Rig rig(options);
  start_mixed_load(rig);
  std::this_thread::sleep_for(2s);
  std::vector<std::tuple<std::string, Instant, Instant>> spells{{"no fault", now(), 0}};
  std::this_thread::sleep_for(1s * seconds);
  std::get<2>(spells.back()) = now();
  std::this_thread::sleep_for(1s);  // So that no wait counts twice.
  bool shown = true;
  for (int round = 0; round < rounds; ++round) {
    const Inflicted inflicted = fault.inflict(rig, round);
    const Instant from = now();
    std::this_thread::sleep_for(1s * seconds);
    spells.emplace_back(fault.name, from, now());
    shown &= inflicted.is_shown(rig.status());
    inflicted.lift();
    rig.await_health();
    std::this_thread::sleep_for(3s);  // Leaders go back to their first nodes.
  }
  const testing::Outcome verdict = rig.finish();
  if (verdict.exit_code != 0) fmt::print("{}{}", verdict.out, verdict.err);
  if (!shown) fmt::print("VIOLATION: `tarn status` did not show {}\n", fault.name);
  const Record record = read_record(rig.record_folder());
  for (const auto& [name, from, to] : spells) {
    auto waits = longest_waits(record, from, to);
    const auto [label, longest] =
        *std::ranges::max_element(waits, {}, [](const auto& wait) { return wait.second; });
    fmt::print("{:<14} {:>9.2f} {:>6.2f} {:>6.2f} {:>6.2f} {:>6.2f}  {}\n", name,
               waits["fetch_add"], waits["on"], waits["remove"], waits["forall"], longest, label);
  }
  std::fflush(stdout);
  return verdict.exit_code != 0 || !shown ? 1 : 0;
}

int time_lasting_faults(const RigOptions& options, const std::vector<std::string>& names,
                        int rounds, int seconds) {
  fmt::print("The longest waits in each round, in seconds:\n{:<14} {:>9} {:>6} {:>6} {:>6} {:>6}\n",
             "", "fetch_add", "on", "remove", "forall", "any");
  int verdict = 0;
  for (const LastingFault& fault : lasting_faults()) {
    if (names.empty() || std::ranges::count(names, fault.name) > 0)
      verdict |= time_lasting_fault(options, fault, rounds, seconds);
  }
  return verdict;
}

int time_failovers(const RigOptions& options, int rounds) {
  Rig rig(options);
  rig.start_caller("load");
  rig.start_caller("probe");
  std::map<std::string, std::vector<std::pair<Instant, Instant>>> spells;
  const auto spell = [&](const char* kind, const auto& begin, const auto& end) {
    rig.await_health();
    std::this_thread::sleep_for(3s);  // Leaders go back to their first nodes.
    const Instant from = now();
    begin();
    std::this_thread::sleep_for(3s);
    spells[kind].emplace_back(from, now());
    end();
  };
  const auto nothing = [] {};
  for (int round = 0; round < rounds; ++round) {
    const int node = round % rig.size();
    const auto cut = [victim = Party::node(node)](Party from, Party to) {
      return from == victim || to == victim;
    };
    spell("no fault", nothing, nothing);
    spell(
        "killed", [&] { rig.kill_node(node); }, [&] { rig.start_node(node); });
    spell(
        "cut off", [&] { rig.proxy().set_cut(cut); }, [&] { rig.proxy().set_cut(nullptr); });
  }
  const int verdict = report(rig);
  const Record record = read_record(rig.record_folder());
  fmt::print("\nThe longest wait of a write to any group, in seconds, in each round:\n");
  for (const auto& [kind, times] : spells) {
    fmt::print("{:<9}", kind);
    for (const auto& [from, to] : times)
      fmt::print(" {:.2f}", longest_waits(record, from, to)["fetch_add"]);
    fmt::print("\n");
  }
  return verdict;
}

int run(int argc, char** argv) {
  RigOptions options;
  Course course;
  int rounds = 5;
  int seconds = 10;
  std::vector<std::string> names;
  CLI::App app("Inflict faults on real processes under load, and check what callers were told");
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  app.add_option("--dir", options.folder, "A new folder for the nodes, their logs and the record")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--seed", options.seed);
  app.add_option("--nodes", options.nodes)->check(CLI::Range(3, 1000));
  app.add_option("--threads", options.threads, "Each node's threads for bodies");
  app.add_option("--memory", options.memory_bytes, "Each node's, for each program")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--scale", options.scale, "The size of a model, in units of 4 MB");
  CLI::App* every_kind = app.add_subcommand("faults", "Faults of every kind");
  every_kind->add_option("--count", course.faults);
  every_kind->add_option("--seconds", course.seconds, "Begin no round after so long");
  every_kind
      ->add_option("--change-every", course.rounds_per_change,
                   "One round in so many changes members")
      ->check(CLI::PositiveNumber);
  app.add_subcommand("failover", "Time the loss of a leader at peak load")
      ->add_option("--rounds", rounds);
  CLI::App* lasting = app.add_subcommand("lasting", "Time the waits under faults that last");
  std::vector<std::string> known;
  for (const LastingFault& fault : lasting_faults()) known.emplace_back(fault.name);
  lasting->add_option("faults", names, "By default all")->check(CLI::IsMember(known));
  lasting->add_option("--rounds", rounds);
  lasting->add_option("--seconds", seconds, "How long each lasts");
  CLI11_PARSE(app, argc, argv);
  options.folder = std::filesystem::absolute(options.folder);
  try {
    if (lasting->parsed()) return time_lasting_faults(options, names, rounds, seconds);
    return app.got_subcommand("faults") ? inflict_faults(options, course)
                                        : time_failovers(options, rounds);
  } catch (const std::exception& error) {
    fmt::print("VIOLATION: {}\n", error.what());
    return 1;
  }
}

}  // namespace
}  // namespace tarn::faults

int main(int argc, char** argv) { return tarn::faults::run(argc, argv); }
