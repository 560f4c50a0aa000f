"""With no fault and no other program, a serial loop fails because another thread's exclusive step takes 35 s.

Promise: docs/program/steps.md, of an exclusive step, "Other writers of those arrays then wait". docs/reference/bodies.md
excuses it, and docs/known-issues.md no longer lists it.
What happens: the step waits 35 s for its input, and then writes. The loop takes it for stuck, runs without locks, and throws.
Expected: both are saved, as when the step waits 5 s.
How often: 3 of 3 runs.
Cause (read in journal/serial-loops.md): a step that is idle for 30 s is guessed to be waiting for the loop.
"""

# Open bug: expected to fail.

from rig import Cluster, must, program, undecided, verdict

job = program(
    r"""
#include <unistd.h>
#include <cstdio>
#include <tarn/tarn.hpp>
#include <thread>
long calls;
int main(int, char** words) {
  const auto a = tarn::create<long>(std::string("a") + words[1], tarn::Domain(64));
  const auto report = [](auto work) {
    try { work(); } catch (const tarn::Error& error) { std::printf("%s; ", error.what()); }
  };
  std::thread slow([&] {
    report([&] { tarn::step(tarn::exclusive(a), [&] { const long old = a(0); sleep(std::atoi(words[1])); a(0) = old + 10; }); });
  });
  sleep(1);
  report([&] { tarn::forall(a.domain(), [=](tarn::Index i) { ++calls; a(i) = a(i) + 1; }); });
  slow.join();
  std::printf("%ld", +a(0));
}
"""
)
cluster = Cluster(3)
if (control := must(job, 5, env=cluster.env)) != "11":
    undecided(f"beside a step of 5 s: {control}")
found = must(job, 35, env=cluster.env)
verdict(found == "11", f"beside a step of 35 s: {found}")
