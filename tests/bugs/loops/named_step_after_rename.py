"""A named step is skipped though its array has been replaced, if the program had renamed that array before the step.

Promise (docs/program/steps.md, "Named steps"): if, since the step was saved, one of its arrays "has been renamed, and
another array has its old name", a step of that name throws. Otherwise it is skipped.

What happens: a job builds "draft", renames it to "state", opens "state", and advances it in a named step. Later "state"
is renamed to "old", and a new, empty "state" is made. The job is run again: the step returns false, as if "state" held its
results, and the job goes on with zeros. The converse is wrong too: with nothing renamed since the step, a new array
called "draft" makes the step throw instead of being skipped.

Expected: the first throws, as it does without the early rename (the control), and the second is skipped. Shows every time.

Cause: src/caller/loops/arrays.hpp, Arrays::add() keeps the name that an array had when the program first saw it, and
neither rename nor open updates that. Chain::commit() records that name with the step.
"""

# Open bug: expected to fail.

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
