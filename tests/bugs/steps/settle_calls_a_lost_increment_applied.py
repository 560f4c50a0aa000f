"""The manual's own recipe for OutcomeUnknown loses increments: `settle` says "applied" of a `+=` that changed nothing.

Promise: docs/guarantees.md, "A call takes effect exactly once", and "After an `OutcomeUnknown`, `settle` answers either
'applied' or 'not applied, and never will be'". docs/program/errors.md has the recipe that this program follows.
What happens: eight threads do `total(0) += 0.1` on an array of floats. The cluster stands still for longer than
TARN_WAIT. Each thread that gets OutcomeUnknown settles its ID, and repeats the increment only if the answer is no.
Most are told yes, but their increments are not in the total, and never will be. By reading, `*=` and `/=` are alike. The
control adds `0.1f`, and is exact.
Expected: the total holds all the increments that returned or were settled as applied.
How often: 3 of 3 runs, and 1 of 1 with the default TARN_WAIT and a pause of 40 s.
Cause (read): Element::update (include/tarn/element.hpp), and in_store (src/caller/library/elements.cpp) under other
floating-point modes, make such an operation of a read and a loop of compare_exchange, and let the OutcomeUnknown of one
turn of that loop escape. GroupState::on(ElementWrite) records Fate::kApplied even if the comparison failed, and Settle
reports that.
"""

# Open bug: expected to fail.

import signal
import time

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <atomic>
#include <cstdio>
#include <thread>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const bool is_control = words[1] == std::string("control");
  const auto total = tarn::create<float>(words[1], tarn::Domain{tarn::Index{1}});
  std::atomic<long> applied = 0, settled = 0;
  std::atomic<bool> going = true;
  const auto settle = [&](const tarn::CallName& id) {
    for (++settled;;) try { return tarn::settle(id); } catch (const tarn::Error&) {}
  };
  std::vector<std::jthread> threads;
  for (int k = 0; k < 8; ++k) threads.emplace_back([&] {
    while (going) try {
      if (is_control) total(0) += 0.1f; else total(0) += 0.1;
      ++applied;
    } catch (const tarn::OutcomeUnknown& error) {
      applied += settle(error.id());
    } catch (const tarn::Error&) {}  // Nothing was written.
  });
  std::puts("running"), std::fflush(stdout);
  std::getchar();
  going = false;
  threads.clear();
  long held = 0;  // How many increments it takes to reach the stored total.
  for (float sum = 0, stored = total(0); sum < stored; ++held) is_control ? sum += 0.1f : sum += 0.1;
  std::printf("%ld %ld %ld\n", held, applied.load(), settled.load());
}
"""
)
cluster = Cluster(3)


def count(kind: str) -> list[int]:
    child = cluster.start(job, kind, env={"TARN_WAIT": "2"})
    child.stdout.readline()
    for _ in range(3):
        time.sleep(2)
        for number, rest in (signal.SIGSTOP, 4), (signal.SIGCONT, 1):
            for node in range(3):
                cluster.signal(node, number)
            time.sleep(rest)
    out, errors = child.communicate("\n", timeout=60)
    numbers = [int(word) for word in out.split()]
    if len(numbers) != 3 or not numbers[2]:
        undecided(f"{kind} met no OutcomeUnknown: {out} {errors[-200:]}")
    return numbers


total, applied, _ = count("control")
if total != applied:
    undecided(f"the control has {total} for {applied}")
total, applied, settled = count("double")
verdict(
    total == applied,
    f"the total holds {total} increments, but {applied} returned or were called applied; {settled} were settled",
)
