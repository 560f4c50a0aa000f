"""A named step goes by the names that its arrays had when it was saved."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <string>
int main(int, char** arguments) {
  const std::string job = arguments[1], action = arguments[2];
  const tarn::Domain cells{100};
  if (action == "begin") tarn::create<int>(job + "/state", cells);
  if (action == "begin-as-draft") {
    tarn::create<int>(job + "/draft", cells);
    tarn::rename(job + "/draft", job + "/state");
  }
  if (action == "replace") {
    tarn::rename(job + "/state", job + "/old");
    tarn::create<int>(job + "/state", cells);
  }
  if (action == "new-draft") tarn::create<int>(job + "/draft", cells);
  auto state = tarn::open<int, 1>(job + "/state");
  try {
    const bool ran = tarn::step(tarn::named(job + "/day-1"), [&] { state(0) += 7; });
    std::printf("%s with %d\n", ran ? "ran" : "skipped", +state(0));
  } catch (const tarn::Error&) {
    std::puts("threw");
  }
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()


def again(job: str, first: str, second: str) -> str:
    if cluster.run(program, job, first).stdout.strip() != "ran with 7":
        rig.undecided("the first run did not save its step")
    return cluster.run(program, job, second).stdout.strip()


if again("control", "begin", "replace") != "threw":
    rig.undecided("the control did not throw")
replaced, untouched = again("one", "begin-as-draft", "replace"), again(
    "two", "begin-as-draft", "new-draft"
)
rig.verdict(
    replaced != "skipped with 0" and untouched == "skipped with 7",
    f"with its array replaced by zeros, the step {replaced}; with its array untouched, it {untouched}",
)
