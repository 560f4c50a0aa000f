"""A reduction along axes reports the failure of an earlier step_async."""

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
