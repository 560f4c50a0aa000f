"""Named steps must not be saved again in an array that was replaced by its loaded values, or a cropped copy."""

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


python("tarn.save(zeros, 'a'); tarn.save(zeros, 'b')")
job("a", 2), job("b", 2)
python(f"tarn.save(old('a'){'' if CONTROL else '.load()'}.assign_attrs(units='K'), 'a', mode='w')")
python(
    f"tarn.save(old('b'){'' if CONTROL else '[:3]'}, 'tmp'); tarn.remove('b'); tarn.rename('tmp', 'b')"
)
seen = [job("a", 2), job("b", 2)]
verdict(all(s.endswith(" 2") for s in seen), f"two days, run again, gave {seen}")
