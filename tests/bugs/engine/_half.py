"""Runs a program that repeats a loop in steps, and disturbs the cluster between two of its steps.

The program prints `pause` and waits for a line. It prints `WRONG ...` where an array differs from a plain C++ loop's.
"""

from typing import Callable, NoReturn

from rig import Cluster, program, undecided, verdict

PRELUDE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <string>
#include <vector>
using tarn::Domain;
using tarn::Index;

template <class T>
void compare(int step, const std::vector<T>& got, const std::vector<T>& want) {
  long wrong = 0, first = 0;
  for (long i = 0; i < std::ssize(got); ++i)
    if (got[i] != want[i] && wrong++ == 0) first = i;
  if (wrong > 0)
    std::printf("WRONG after step %d, %ld of %zu saved elements; at %ld, %.9g for %.9g\n", step, wrong, got.size(), first,
                double(got[first]), double(want[first]));
}
inline void pause_here() {
  std::puts("pause");
  std::fflush(stdout);
  std::getchar();
}
"""


def trial(cluster: Cluster, name: str, disturb: Callable[[], None]) -> list[str]:
    child = cluster.start("./program", name)
    lines = []
    for line in child.stdout:
        lines.append(line.strip())
        if line.startswith("pause"):
            disturb()
            child.stdin.write("\n")
            child.stdin.flush()
    wrong = [line for line in lines if line.startswith("WRONG")]
    if not wrong and (child.wait() or "done" not in lines):
        undecided(f"{name} exited {child.returncode}: {child.stderr.read()[-300:]}")
    return wrong


def check(
    source: str, disturb: Callable[[Cluster, int], None], what: str, tries: int = 3
) -> NoReturn:
    program(PRELUDE + source)
    for attempt in range(tries):
        cluster = Cluster(3, "--threads", 2, "--memory", "256M")
        if attempt == 0 and (wrong := trial(cluster, "control", lambda: None)):
            undecided(f"the control is wrong too: {wrong[0]}")
        if wrong := trial(cluster, "subject", lambda: disturb(cluster, attempt)):
            verdict(False, f"{what}, and with no error: {wrong[0]}. Last: {wrong[-1]}")
        cluster.down()
    verdict(True, f"{what}, and every step agreed with a plain loop in {tries} runs")
