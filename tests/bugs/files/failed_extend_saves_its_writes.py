"""Promise: "Any Error but OutcomeUnknown means that nothing was written" (guarantees.md); after Conflict, "nothing was written: run
the step again" (program/errors.md).
"""

from _files import Lab
from rig import TARN, program, undecided, verdict

lab = Lab()
daily = program(
    r"""
#include <cstdio>
#include <cstdlib>
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>
int main(int, char** arguments) {
  for (const char* name : {"total", "rain"}) tarn::remove(name);
  const auto total = tarn::create<long>("total", tarn::Domain(1));
  tarn::create<float>("rain", tarn::Domain{0, 3}.growing(), {{"dimensions", "time,x"}, {"comment", "draft"}});
  tarn::set_coordinate("rain", "time", {.attributes = {{"units", "days since 2026-01-01"}}});
  try {
    tarn::extend<float, 2>("rain", 1, {{"time", {.values = {0}}}}, [&](const auto& longer, tarn::Index day) {
      longer(day, 0) = 5;
      total(0) += 1;
      if (std::system(arguments[1]) != 0) std::fputs("the rival failed\n", stderr);
    });
    std::printf("returned");
  } catch (const tarn::OutcomeUnknown&) {
    std::printf("OutcomeUnknown");
  } catch (const tarn::Conflict&) {
    std::printf("Conflict");
  } catch (const tarn::Error&) {
    std::printf("Error");
  }
  std::printf(" %ld\n", long{total(0)});
}""",
    "-O0",
)
rivals = {
    "nothing": "true",
    "set": f"{TARN} set rain comment=checked",
    "rename": """/usr/bin/python3 -c 'import tarn; tarn.rename("rain", "old-rain")'""",
}
saw = {name: lab.run(daily, command).stdout.strip() for name, command in rivals.items()}
if saw["nothing"] != "returned 1" or "" in saw.values():
    undecided(f"{saw}")
verdict(
    set(saw.values()) <= {"returned 1", "Conflict 0", "Error 0"},
    f"what extend did, and the total, beside each rival: {saw}",
)
