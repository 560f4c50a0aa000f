"""A reduction along axes swallows the failure of an earlier step_async, so a lost step is never reported.

Promise (docs/program/steps.md, "Overlapping the saves"): "Anything else that the thread does with arrays waits for the
saves, and throws if one failed and wait() has not said so. If the program ends instead, it prints the error and exits
with code 1."

What happens: a step_async writes two arrays. Its save fails with a plain Error, here because the smaller array was
removed meanwhile; a full disk, a quota or lost locks do the same. The thread's next call is reduce(..., along(...)).
That waits for the save, catches its error, marks it as told, and reduces the old values in another way. The program
gets a result for data that it never saved, prints nothing, and exits with code 0.

Expected: the reduction throws, as a forall in its place does (the control). Shows every time.

Cause: src/caller/library/axes.cpp, attempt(): it takes any plain Error for "this way failed, try the next", and
in_step() calls finish_saves() inside it.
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
  auto field = tarn::create<double>(kind + "/field", tarn::Domain{100, 100});
  auto sums = tarn::create<double>(kind + "/sums", tarn::Domain{100});
  auto notes = tarn::create<double>(kind + "/notes", tarn::Domain{10});
  tarn::step_async([&] {
    tarn::forall(field.domain(), [=](Index y, Index x) { field(y, x) = 1; });
    tarn::forall(notes.domain(), [=](Index k) { notes(k) = 1; });
    std::thread([&] { tarn::remove(kind + "/notes"); }).join();
  });
  try {
    if (kind == "along")
      tarn::reduce(field.domain(), tarn::along(sums, 0), tarn::sum, [=](Index y, Index x) { return field(y, x); });
    else
      tarn::forall(sums.domain(), [=](Index x) { sums(x) = field(0, x); });
  } catch (const tarn::Error&) {
    std::puts("told");
    return 0;
  }
  std::puts(field(0, 0) == 1 ? "saved" : "lost");
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
control = cluster.run(program, "plain")
if control.stdout.strip() != "told":
    rig.undecided(f"the control gave {control.stdout!r} {control.stderr!r}")
done = cluster.run(program, "along")
rig.verdict(
    done.stdout.strip() != "lost" or done.returncode == 1,
    f"after a failed step_async and a reduction along axes, the program said {done.stdout.strip()!r}, "
    f"exited {done.returncode}, and had {len(done.stderr)} bytes on stderr",
)
