"""With TARN_WAIT, jobs outlast an outage that ends other programs, also if they start during it. They say what they wait for."""

from _racks import Machines

import rig

SOURCE = r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** argv) try {
  const auto a = tarn::create<long>(argv[1], tarn::Domain(1 << 20));
  for (int day = 0; day < 20; ++day) {
    tarn::step(tarn::named(argv[1] + std::to_string(day)), [&] {
      tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = a(k) + 1; });
      if (day == 3) std::puts("begun"), std::fflush(stdout), std::getchar();
      tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = a(k) + 1; });
    });
  }
  std::printf("%ld\n", +a(7));
} catch (const tarn::Error& error) { std::puts(error.what()); }
"""
SCRIPT = """
import sys, tarn
a = tarn.create(sys.argv[1], (1000,), "int64")
a[...] = 39
print("begun", flush=True)
input()
a[...] = a[...] + 1
print(a[7])
"""
LONG = {"TARN_WAIT": "600"}
cpp, python = [rig.program(SOURCE)], ["/usr/bin/python3", "-c", SCRIPT]
cluster = Machines("abc")
for value in ("0", "-1", "10m", "1.5", "nan", "9" * 30):
    refusal = cluster.run(*cpp, "bad", env={"TARN_WAIT": value}).stdout
    if f'TARN_WAIT is "{value}", but must be a whole number of seconds' not in refusal:
        rig.verdict(False, f"TARN_WAIT={value} gave: {refusal}")

jobs = [cluster.start(*cpp, "a", env=LONG), cluster.start(*python, "b", env=LONG)]
usual = cluster.start(*python, "c")
for job in [*jobs, usual]:
    job.stdout.readline()
for k in range(3):
    cluster.kill_node(k)
jobs += [cluster.start(*cpp, "d", env=LONG), cluster.start(*python, "e", env=LONG)]
for job in [*jobs, usual]:
    print(file=job.stdin, flush=True)
# It measures an outage that is longer than a loop's usual minute.
gave_up = cluster.run(*cpp, "f", env={"TARN_WAIT": "75"}).stdout
if "cannot reach the cluster" not in gave_up or usual.poll() in (None, 0):
    rig.verdict(
        False, f"without TARN_WAIT the exit code was {usual.poll()}, and with 75: {gave_up}"
    )
for k in range(3):
    cluster.start_node(k)
ends = [job.communicate() for job in jobs]
rig.verdict(
    all(out.split()[-1:] == ["40"] and "waiting for the cluster" in err for out, err in ends),
    f"the jobs printed {ends}",
)
