"""A step throws OutcomeUnknown, and `settle` says "applied", but none of the step's writes was saved.

Promise: docs/guarantees.md, "After an `OutcomeUnknown`, `settle` answers either 'applied' or 'not applied, and never
will be'". docs/program/steps.md allows a step to create, rename or share an array.
What happens: a step adds 1 to an array, and then creates the day's output array and fills it. The cluster stands still
for longer than TARN_WAIT just then. `tarn::step` throws OutcomeUnknown, the program follows the manual's recipe, is told
yes, and so doesn't repeat the step. Both arrays hold zeros. In the control the output array was made beforehand.
Expected: a plain Error or a no, after which the step is repeated. `tarn::extend` does that for its function.
How often: 3 of 3 runs.
Cause (read): run_closure in src/caller/library/steps.cpp gives the step up, and rethrows the OutcomeUnknown of `create`
with that call's ID. records.hpp has the rule that it breaks: "the ID in an OutcomeUnknown must stand for the whole write".
"""

# Open bug: expected to fail.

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
