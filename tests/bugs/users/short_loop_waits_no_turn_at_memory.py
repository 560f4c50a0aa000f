"""Beside long programs that take turns at memory, a loop of a second or two runs at once."""

import time

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <iostream>
int main(int, char** words) {
  const int naps = std::stoi(words[1]);
  if (naps == 0) {
    const auto made = tarn::create<double>("values", tarn::Domain(12 << 20));
    tarn::forall(made.domain(), [=](tarn::Index i) { made(i) = 1 + i % 2; });
    return 0;
  }
  const auto values = tarn::open<double, 1>("values");
  std::cout << long(tarn::reduce(values.domain(), tarn::sum, values)) << std::endl;
  tarn::forall(tarn::Domain(naps), [](tarn::Index) {
    for (volatile int count = 0; count < 1'000'000;) count = count + 1;
    usleep(10'000);
  });
  std::cout << long(tarn::reduce(values.domain(), tarn::sum, values)) << std::endl;
}
"""
)
# A turn lasts 52 s.
cluster = Cluster(3, "--threads", 1, "--memory", "1000M")
cluster.env["TARN_POLICY"] = "workers"
if cluster.run(job, 0).returncode:
    undecided("the array was not made")
for _ in range(10):
    cluster.start(job, 1_000_000).stdout.readline()
end = time.time() + 60
while cluster.tarn("top", "--interval", 0.5).stdout.count("waiting for memory") < 2:
    if time.time() > end:
        undecided("the long programs take no turns")
done = cluster.run(job, 450, limit=25)
verdict(
    done.stdout == "18874368\n" * 2 and "waiting for memory" not in done.stderr,
    f"the short program printed {done.stdout!r} and {done.stderr!r}",
)
