"""An OutcomeUnknown that a step throws is its own, and never that of a call within it, such as `create`."""

from _standstill import through_a_standstill
from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
void wait(const char* line) { std::puts(line), std::fflush(stdout), std::getchar(); }
int main(int, char** words) {
  const std::string name = words[1];
  const tarn::Domain line{tarn::Index{4096}};
  const auto state = tarn::create<int>(name, line);
  auto make = [&, tries = 0]() mutable { return tarn::create<int>(name + "-out-" + std::to_string(++tries), line); };
  const auto early = name == "control" ? std::optional(make()) : std::nullopt;
  bool is_first = true;
  const auto day = [&] {
    tarn::forall(line, [=](tarn::Index k) { state(k) += 1; });
    if (std::exchange(is_first, false)) wait("ready");
    const auto output = early ? *early : make();
    tarn::forall(line, [=](tarn::Index k) { output(k) = state(k); });
  };
  const char* told = "returned";
  try {
    tarn::step(day), wait("returned");
  } catch (const tarn::OutcomeUnknown& error) {
    wait("unknown");
    told = "was called applied";
    if (!tarn::settle(error.id())) tarn::step(day), told = "was repeated";
  } catch (const tarn::Error&) {
    wait("failed"), tarn::step(day), told = "was repeated";
  }
  std::printf("the step %s, and the state is %d\n", told, int(state(0)));
}
"""
)
cluster = Cluster(3)
if not (control := through_a_standstill(cluster, job, "control")).endswith("is 1"):
    undecided(f"the control gave: {control}")
said = {through_a_standstill(cluster, job, f"run-{k}") for k in range(3)}
verdict(all(line.endswith("is 1") for line in said), "; ".join(said))
