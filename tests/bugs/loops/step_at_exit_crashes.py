"""A step in a global object's destructor crashes if the program has ever used step_async, and its writes are lost.

Promise: docs/program/errors.md rules out Tarn only before main and after a fork, and src/caller/library/runtime.cpp
says that the program's own destructors may still use it. docs/program/steps.md: a step saves its writes as one.

What happens: a global object writes a last record in its destructor, with tarn::step. If main has called step_async,
even one that it waited for, the program ends with SIGSEGV and the record is not written.

Expected: the record is saved, as it is if main used tarn::step (the control), or the step throws. Shows every time.

Cause: src/caller/library/steps.cpp: the thread_local ThreadState is destroyed before globals are, and chain_for() then
clears its freed vector `saves`. Handlers of atexit and destructors of earlier thread_local objects are in the same place.
"""

# Open bug: expected to fail.

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <string>
struct LastRecord {
  std::string name;
  ~LastRecord() {
    if (name.empty()) return;
    try {
      auto log = tarn::open<int, 1>(name);
      tarn::step([&] { log(1) = 2; });
      std::printf("saved %d %d\n", +log(0), +log(1));
    } catch (const tarn::Error&) {
      std::puts("refused");
    }
  }
} last_record;

int main(int, char** arguments) {
  const std::string kind = arguments[1];
  auto log = tarn::create<int>(kind, tarn::Domain{10});
  for (int day = 0; day < 3; ++day) {
    if (kind == "async")
      tarn::step_async([&] { log(0) += 1; });
    else
      tarn::step([&] { log(0) += 1; });
  }
  last_record.name = kind;
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
control = cluster.run(program, "plain")
if control.stdout.strip() not in ("saved 3 2", "refused"):
    rig.undecided(f"the control exited {control.returncode}: {control.stdout + control.stderr}")
done = cluster.run(program, "async", limit=60)
rig.verdict(
    done.returncode == 0 and done.stdout.strip() in ("saved 3 2", "refused"),
    f"a step in a destructor after step_async: exit code {done.returncode}, output {done.stdout.strip()!r}",
)
