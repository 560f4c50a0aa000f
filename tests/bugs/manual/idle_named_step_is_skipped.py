"""A named step that wrote nothing is not skipped once the job's arrays are new."""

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
  if (job == "control") tarn::forget_job(job);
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
