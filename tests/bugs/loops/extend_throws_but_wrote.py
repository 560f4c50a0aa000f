"""tarn::extend throws Conflict although the other writes of its function have been saved.

Promise (docs/guarantees.md, docs/program/errors.md): "Any Error but OutcomeUnknown means that nothing was written", and
after Conflict "nothing was written: run the step again". docs/program/growing.md lets the function write other arrays.

What happens: two programs each append days to one array, and add each day to a running total in the same function. One
that gets Conflict tries again. The total ends above the number of days: the step was saved, and then the edit that
shows the new length was overtaken.

Expected: the total equals the length, as it does for one program alone (the control). Shows in most runs.

Cause: src/caller/library/extend.cpp, Extension::run(): the last edit() comes after the step's commit, and its
failure is thrown as it is. Extension::write() also turns the step's OutcomeUnknown into a plain Error.
"""

# Open bug: expected to fail.

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <string>
using tarn::Index;
int main(int, char** arguments) {
  const std::string job = arguments[1], action = arguments[2];
  if (action == "create") {
    tarn::create<int>(job + "/days", tarn::Domain{0, 100}.growing());
    tarn::create<int>(job + "/total", tarn::Domain{1});
    return 0;
  }
  auto total = tarn::open<int, 1>(job + "/total");
  if (action == "count") return std::printf("%d %ld\n", +total(0), tarn::describe(job + "/days").extents[0]) < 0;
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(std::stoi(action));
  for (unsigned seed = getpid(); std::chrono::steady_clock::now() < end; usleep(rand_r(&seed) % 30000)) {
    try {
      tarn::extend<int, 2>(job + "/days", 1, [&](const auto& longer, Index first) {
        longer(first, 0) = 1;
        total(0) += 1;
      });
    } catch (const tarn::Conflict&) {
    } catch (const tarn::Error& error) {  // The function may be refused the other array.
      return std::puts(error.what()) < 0;
    }
  }
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()


def append(job: str, programs: int, seconds: int) -> tuple[int, int]:
    rig.must(program, job, "create", env=cluster.env)
    for child in [cluster.start(program, job, seconds) for _ in range(programs)]:
        child.wait(100)
    total, days = map(int, rig.must(program, job, "count", env=cluster.env).split())
    return total, days


total, days = append("alone", 1, 2)
if total != days:
    rig.undecided(f"one program alone counted {total} in {days} days")
total, days = append("rivals", 2, 20)
rig.verdict(total == days > 0, f"two programs appended {days} days, and their total counts {total}")
