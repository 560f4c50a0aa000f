"""After a step_async fails with Conflict, its arrays stay locked while the next step's closure runs, and other writers hang.

Promise (docs/program/steps.md): only an exclusive step makes other writers wait, and "a step covers only its own thread".
docs/program/arrays.md: an element behaves like a durable std::atomic, from any thread or program.

What happens: no step is exclusive. One step_async conflicts, and the next step has begun on top of it. That one's closure waits for a
thread that writes one element. The write never returns, so the program hangs for good. Every other program's writes to those arrays
wait as well, for as long as such a closure computes or sleeps.

Expected: the write returns, as it does if the first step is saved (the control), and the second step throws Conflict. Shows every time.

Cause: src/caller/loops/chain.cpp: recover() locks the arrays for another try, renew_basis() then dooms the step, and save()
lets go of the locks only on success. They last as long as the chain, which the next step keeps alive.
"""

# Open bug: expected to fail.

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cstdio>
#include <string>
#include <thread>
using tarn::Index;
int main(int, char** arguments) {
  const std::string kind = arguments[1];
  auto state = tarn::create<double>(kind, tarn::Domain{4'000'000});
  tarn::step_async([&] {
    tarn::forall(state.domain(), [=](Index k) { state(k) = state(k) + tarn::Random(1, k).uniform(); });
    if (kind == "conflict") std::thread([&] { state(0) = 5; }).join();
  });
  try {
    tarn::step([&] {
      sleep(3);
      std::thread([&] { state(1) = 7; }).join();
    });
  } catch (const tarn::Conflict&) {
  }
  std::puts("ended");
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
if rig.must(program, "alone", env=cluster.env, limit=40).strip() != "ended":
    rig.undecided("the control did not end")
done = cluster.run(program, "conflict", limit=45)
rig.verdict(
    done.stdout.strip() == "ended",
    f"an element write beside a step that follows a failed one: exit code {done.returncode} {done.stderr[-100:]}",
)
