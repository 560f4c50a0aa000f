// Runs any range of the simulator's seeds, or replays one.
#include <CLI/CLI.hpp>

#include "simulator/simulation.hpp"

int main(int argc, char** argv) {
  using namespace tarn::sim;  // NOLINT(google-build-using-namespace): this is its front end.

  std::uint64_t first = 0;
  std::uint64_t count = 1;
  int verbosity = 0;
  bool show_probes = false;
  bool stop_early = false;
  CLI::App app("Runs Tarn's store under simulated faults.");
  app.add_option("first", first, "The first seed")->required();
  app.add_option("count", count, "How many seeds to run");
  app.add_flag("-v", verbosity, "Trace faults and operations; twice, also messages");
  app.add_flag("--probes", show_probes, "Count the faults, outcomes and rare paths reached");
  app.add_flag("--stop", stop_early, "Stop at the first violation");
  CLI11_PARSE(app, argc, argv);

  Probes probes;
  std::uint64_t run = 0;
  std::uint64_t failed = 0;
  for (; run < count && !(stop_early && failed > 0); ++run) {
    const Report report = simulate(first + run, static_cast<Trace>(std::min(verbosity, 2)));
    for (const auto& [probe, times] : report.probes) probes[probe] += times;
    if (!report.violation) continue;
    fmt::print("{}\n", *report.violation);
    std::fflush(stdout);
    ++failed;
  }
  if (show_probes) {
    for (const auto& [probe, times] : probes) fmt::print("{:>12}  {}\n", times, probe);
  }
  fmt::print("{} of {} seeds from {} failed\n", failed, run, first);
  return failed == 0 ? 0 : 1;
}
