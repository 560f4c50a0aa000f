"""A job skips no step on an array that a named Python step has reset."""

import os

from _user_script import script
from rig import Cluster, must, program, verdict

JOB = program(
    """
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  auto a = tarn::open<long, 1>(words[1]);
  for (int day = 0; day < std::stoi(words[2]); ++day) {
    try {
      std::printf("%s ", tarn::step(tarn::named(words[1] + std::to_string(day)), [&] { a(0) += 1; }) ? "ran" : "skipped");
    } catch (const tarn::Error&) { std::printf("refused "); }
  }
  std::printf("%ld", long(a(0)));
}
"""
)
cluster, CONTROL = Cluster(), "CONTROL" in os.environ


def job(name: str, days: int) -> str:
    return must(JOB, name, days, env=cluster.env)


def python(text: str):
    return script(
        cluster,
        "zeros = xr.DataArray(np.zeros(4, 'i8'), dims='x')\nold = tarn.open_dataarray\nsay()\n"
        + text,
    )


seen = []
for night in 1, 2:
    name = None if CONTROL else f"initialise-{night}"
    python(f"tarn.step(lambda: tarn.save(zeros, 'hour', mode='w'), name={name!r})")
    if night > 1:
        if (said := job("hour", 2)) != "refused refused 0":
            verdict(False, f"before it was forgotten, the job gave {said}")
        python("tarn.forget_job('hour0'), tarn.forget_job('hour1')")
    seen.append(job("hour", 2))
verdict(all(s.endswith(" 2") for s in seen), f"two nights from zeros gave {seen}")
