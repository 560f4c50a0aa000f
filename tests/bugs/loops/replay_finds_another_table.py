"""A step outlasts its workers, though the file from which large globals were initialised has changed since."""

import signal

from rig import SCRATCH, Cluster, program, signal_each, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <array>
#include <fstream>
#include <iostream>
using tarn::Index;

long from_file() {
  long number = 0;
  std::ifstream(TABLE) >> number;
  return number;
}
std::vector<long> large(10'000, from_file());
const std::vector<long> huge(500'000, 10 * from_file());
long fixed[20'000];
const bool is_filled = (std::ranges::fill(fixed, 100 * from_file()), true);

int main() {
  const auto a = tarn::create<long>("a", tarn::Domain(6).distributed(tarn::Distribution::block, {1}));
  const auto add = [&] { tarn::forall(a.domain(), [=](Index k) { a(k) += large[k * 1000] + huge[k * 1000] + fixed[k * 3000]; }); };
  tarn::step([&] {
    large[0] = 2;
    add();
    large[0] = 3;
    std::cout << "ready" << std::endl, std::cin.get();
    add();
  });
  for (const long value : a.get()) std::cout << value << " ";
}
""",
    f'-DTABLE="{SCRATCH}/table"',
)
(SCRATCH / "table").write_text("1")
cluster = Cluster(3)
child = cluster.start(job)
child.stdout.readline()
(SCRATCH / "table").write_text("5")
signal_each(cluster.workers(), signal.SIGKILL)
said, complained = child.communicate("\n", timeout=100)
verdict(said == "225 " + "222 " * 5, said + complained[-300:])
