"""Promise: `tarn set` is atomic (program/files.md). An array that has coordinates can't grow without them, and of two programs at once the one that
is overtaken throws Conflict (program/growing.md).
"""

from _files import Lab
from rig import TARN, program, verdict

lab = Lab()
daily = program(
    r"""
#include <cstdio>
#include <cstdlib>
#include <tarn/tarn.hpp>
int main(int, char** arguments) {
  tarn::create<float>("rain", tarn::Domain{2, 3}.growing(), {{"dimensions", "time,x"}});
  try {
    tarn::extend<float, 2>("rain", 1, [&](const auto&, tarn::Index) { std::printf("%s ", std::system(arguments[1]) == 0 ? "set" : "refused"); });
    std::printf("extended");
  } catch (const tarn::Error&) {
    std::printf("refused");
  }
}""",
    "-O0",
)
saw = lab.run(daily, f"{TARN} set rain --coordinate time --values 0,1").stdout
has = sorted(lab.exported("rain").variables)
verdict(
    saw.startswith("refused") or "time" in has,
    f"the two programs: {saw}. The array's export has {has}",
)
