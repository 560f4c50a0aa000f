"""Serial loops of rival programs lose no update, also if they hold the handle of an array that another has removed."""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <iostream>
#include <tarn/tarn.hpp>
using tarn::Index;
long visits;
int main(int count, char**) {
  if (count > 1) {
    for (const char* name : {"a", "gone"}) tarn::create<long>(name, tarn::Domain(10));
    return 0;
  }
  const auto a = tarn::open<long, 1>("a"), gone = tarn::open<long, 1>("gone");
  std::cout << +gone(0) << std::endl;
  std::cin.get();
  for (int loop = 0; loop < 30; ++loop) tarn::forall(a.domain(), [=](Index k) { ++visits, a(k) = a(9 - k) + 1; });
  std::cout << visits << ' ' << +a(0);
}
"""
)
cluster = Cluster(3)
cluster.run(job, "create")
rivals = [cluster.start(job) for _ in range(3)]
for rival in rivals:
    rival.stdout.readline()
removal = cluster.tarn("rm", "gone")
for rival in rivals:
    print(file=rival.stdin, flush=True)
said = [rival.stdout.read() or rival.stderr.read()[-300:] for rival in rivals]
verdict(
    removal.returncode == 0 and all(line.startswith("300 ") for line in said) and "300 90" in said,
    f"visits and totals: {said} {removal.stderr}",
)
