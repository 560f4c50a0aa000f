"""The embedded cluster frees replaced blocks, however short its runs are."""


import time

from _embedded import folder, says, until_stopped
from rig import TARN, must, program, run, undecided, verdict

exe = program(
    r"""
#include <cstdio>
#include <cstdlib>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const int day = std::atoi(words[1]);
  if (day == 0) tarn::create<double>("a", tarn::Domain{2'000'000});
  const auto a = tarn::open<double, 1>("a");
  tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = tarn::Random(day, k).uniform(); });
  std::puts("saved");
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)


def trial(name: str, *flags: str) -> tuple[bool, str]:
    work, began = folder(name), time.time()
    must(TARN, "up", "--dir", work / "tarn-data", "--nodes", 3, "--disk", "96M", *flags)
    for day in range(12):
        said = says(work, exe, day)
        size = run("du", "-sm", work).stdout.split()[0]  # A worker's folder may go meanwhile.
        if said != "saved":
            return (
                False,
                f"run {day + 1}, {time.time() - began:.0f} s after the first, with {size} MiB on disk for 16 MB: {said}",
            )
        time.sleep(3)
        if flags:
            until_stopped()
    must(TARN, "down", "--dir", work / "tarn-data")
    return True, f"twelve runs left {size} MiB"


right, saw = trial("control")
if not right:
    undecided(f"the control: {saw}")
verdict(*trial("work", "--while-used"))
