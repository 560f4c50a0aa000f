"""A Python step runs, though a C++ step has its name."""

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


python("tarn.save(zeros, 'day')")
job("day", 1)
name = "post0" if CONTROL else "day0"
seen = python(
    f"""
try: say(ran=tarn.step(lambda: tarn.save(old('day') * 2, 'out'), name={name!r}), out=tarn.names('out'))
except tarn.Error: say(ran='refused')
"""
)
verdict(seen["ran"] is True, f"Python's step gave {seen}")
