"""A job that removes and creates its arrays silently skips each named step that happened to write nothing in an earlier run.

Promise: docs/program/steps.md, "Named steps": a name belongs to the arrays that its step wrote, "so a job that removes and
creates its arrays starts afresh".
What happens: a job counts the days above a threshold, one named step a day, into an array that it removes and creates. With a
threshold of 6, the steps of days 0 to 6 write nothing. Run again with a threshold of -1, those seven steps return false without
running, and the job prints 3 where the answer is 10. There is no error, and nothing that can be removed frees those names.
Expected: 10, as in the other order (the control), or an error.
How often: every time.
Cause: the name is recorded with an empty list of arrays, of which none has ever been removed, so use_of
(src/caller/library/steps.cpp) finds it kApplied. Such a name could be left unrecorded, or belong to what the step may use.
"""

# Open bug: expected to fail.

from rig import Cluster, program, undecided, verdict

exe = program(
    r"""
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const std::string job = words[1];
  const int threshold = std::stoi(words[2]);
  tarn::remove(job);
  const auto count = tarn::create<int>(job, tarn::Domain{100});
  for (int day = 0; day < 10; ++day) {
    tarn::step(tarn::named(job + "/day-" + std::to_string(day)), [&] {
      tarn::forall(count.domain(), [=](tarn::Index k) {
        if (day > threshold) ++count(k);
      });
    });
  }
  std::printf("%d\n", +count(0));
} catch (const tarn::Error& error) {
  std::printf("error: %s\n", error.what());
}
"""
)
cluster = Cluster()


def runs(job: str, *thresholds: int) -> list[str]:
    return [cluster.run(exe, job, threshold).stdout.strip() for threshold in thresholds]


if (control := runs("control", -1, 6)) != ["10", "3"]:
    undecided(f"the control gave {control}")
first, second = runs("job", 6, -1)
verdict(
    first == "3" and (second == "10" or second.startswith("error")),
    f"the fresh runs counted {first} and {second}, and should count 3 and 10",
)
