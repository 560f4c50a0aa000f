"""The recipe for OutcomeUnknown counts each increment once, also if that is made of exchanges that rivals can defeat."""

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
