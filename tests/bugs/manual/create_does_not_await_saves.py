"""create, open, describe and list neither wait for the thread's overlapped saves nor report that one failed.

Promise: docs/program/steps.md, "Anything else that the thread does with arrays waits for the saves, and throws if one failed and
`wait()` has not said so".
What happens: a step_async conflicts, and so writes nothing. The program then creates the array "done" to tell others that its
results are ready. That succeeds. rename, in the same place, throws (the control).
Expected: each of them throws.
How often: every time.
Cause: src/caller/library/arrays.cpp: create, open, describe, list and settle don't call finish_saves().
"""

# Open bug: expected to fail.

from rig import Cluster, program, undecided, verdict

exe = program(
    r"""
#include <cstdio>
#include <string>
#include <thread>
#include <unistd.h>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const std::string call = words[1];
  const auto a = tarn::create<int>(call, tarn::Domain{3});
  try {
    tarn::step_async([&] {
      a(1) = a(0) + 1;
      std::thread([&] { a(0) = 5; }).join();
    });
    if (call == "rename") tarn::rename(call, "ready");
    if (call == "create") tarn::create<int>("done", tarn::Domain{1});
    if (call == "open") tarn::open<int, 1>(call);
    if (call == "describe") tarn::describe(call);
    if (call == "list") tarn::list();
    std::puts("returned");
  } catch (const tarn::Error&) {
    std::puts("threw");
  }
  std::fflush(stdout);
  _exit(0);
}
"""
)
cluster = Cluster()
if (control := cluster.run(exe, "rename").stdout.strip()) != "threw":
    undecided(f"the control {control}")
silent = [
    call
    for call in ("create", "open", "describe", "list")
    if cluster.run(exe, call).stdout.strip() != "threw"
]
verdict(not silent, f"after a save had failed, these returned as usual: {silent}")
