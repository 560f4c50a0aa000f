"""What the initialiser of a body's `static` constant reads from arrays is left out of the read set, so another write is lost.

Promise (docs/program/steps.md, docs/guarantees.md): loops, steps and element operations are strictly serializable, and a step
throws Conflict if another program changes a block that it read. docs/program/loops.md: a body may have a static constant, which "is
initialised by the first iteration to reach it".

What happens: a step runs `static const int base = count(0); count(0) = base + 1;`. Meanwhile another thread's
`count(0) += 10` is acknowledged. The step is saved, and the count is 1: the 10 is gone.

Expected: Conflict and 10, as without `static` (the control); or 11; or the loop refuses the initialiser. Shows every time.

Cause: src/worker/statics.cpp, Rehearsal::leave(), and src/caller/loops/worker_group.cpp, WorkerGroup::run(): the
rehearsal that works out the value is given up, and its reads go with it. The real run then uses the value without reading.
"""

# Open bug: expected to fail.

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <string>
#include <thread>
using tarn::Index;
int main(int, char** arguments) {
  const std::string kind = arguments[1];
  auto count = tarn::create<int>(kind, tarn::Domain{10});
  const char* ending = "saved";
  bool rival_wrote = false;
  try {
    tarn::step([&] {
      if (kind == "static")
        tarn::forall(tarn::Domain{1}, [=](Index) { static const int base = count(0); count(0) = base + 1; });
      else
        tarn::forall(tarn::Domain{1}, [=](Index) { const int base = count(0); count(0) = base + 1; });
      std::thread([&] { count(0) += 10, rival_wrote = true; }).join();
    });
  } catch (const tarn::Error&) {
    ending = rival_wrote ? "threw" : "refused";
  }
  std::printf("%s %d\n", ending, +count(0));
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
if (control := rig.must(program, "local", env=cluster.env).strip()) != "threw 10":
    rig.undecided(f"the control gave {control}")
said = rig.must(program, "static", env=cluster.env).strip()
rig.verdict(
    said in ("threw 10", "saved 11", "refused 0"),
    f"after += 10 and a step that adds 1, the step's ending and the count are: {said}",
)
