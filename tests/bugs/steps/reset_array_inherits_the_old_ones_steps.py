"""A job skips no step on an array that was reset by the step or save that archived it."""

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


step = "f()" if CONTROL else "tarn.step(f)"
python("tarn.save(zeros, 'a'); tarn.save(xr.Dataset({'now': zeros, 'last': zeros}), 'd/')")
job("a", 3), job("d/now", 3)
python(f"def f(): tarn.save(old('a'), 'archive'); tarn.save(zeros, 'a', mode='w')\n{step}")
last = "zeros" if CONTROL else "old('d/now')"
python(f"tarn.save(xr.Dataset(dict(now=zeros, last={last})), 'd/', mode='w')")
if (seen := {job("a", 3), job("d/now", 3)}) != {"refused refused refused 0"}:
    verdict(False, f"before they were forgotten, the jobs gave {seen}")
python("for job in 'a0', 'a1', 'a2', 'd': tarn.forget_job(job)")
seen = [job("a", 3), job("d/now", 3)]
verdict(all(s.endswith(" 3") for s in seen), f"three days on fresh zeros gave {seen}")
