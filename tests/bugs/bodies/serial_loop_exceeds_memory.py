"""A serial loop's writes may be more than its program or its nodes keep in memory, and are still all or nothing.

Promise: docs/reference/bodies.md, "Serial loops".
"""

from rig import SCRATCH, Cluster, program, verdict

job = program(
    r"""
#include <sys/resource.h>
#include <cstdio>
#include <cstring>
#include <tarn/tarn.hpp>
using tarn::Index;
constexpr Index kSize = 10'000'000;
long visits;
int main(int, char** words) {
  const Index failing = std::atol(words[1]);
  tarn::remove("a");
  const auto a = tarn::create<long>("a", tarn::Domain(kSize));
  try {
    tarn::forall(a.domain(), [=, needs_program = words[2][0] == 'p'](Index k) {
      a(k == failing ? -1 : k) = ++visits;
      if (needs_program && k == 0) std::srand(1);
    });
  } catch (const std::runtime_error& error) {
    std::printf("%s ", std::strstr(error.what(), "Set TMPDIR") ? "no room" : "failed");
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  std::printf("%ld, %ld", tarn::reduce(a.domain(), tarn::sum, [=](Index k) { return long(a(k) == k + 1); }), usage.ru_maxrss >> 10);
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "16M")
said = [
    cluster.run(job, failing, place, env={"TMPDIR": str(folder)}).stdout.split(", ")
    for failing, place, folder in (
        (-1, "program", SCRATCH),
        (9_999_999, "program", SCRATCH),
        (-1, "program", SCRATCH / "missing"),
        (-1, "worker", SCRATCH),
        (9_999_999, "worker", SCRATCH),
    )
]
verdict(
    [run[0] for run in said] == ["10000000", "failed 0", "no room 0", "10000000", "failed 0"]
    and all(int(run[1]) < 150 for run in said),
    f"elements written, and MiB of memory for 200 MB of writes: {said}",
)
