"""What a loop reads only when it is run again after a fault, as one that goes by the clock may, can conflict too.

The step copies b to a, and a rival copies a to b. In no serial order do they swap.
"""

import signal

from rig import Cluster, program, signal_each, verdict

job = program(
    r"""
#include <unistd.h>
#include <tarn/tarn.hpp>
#include <iostream>
#include <thread>
using tarn::Index;

int main() {
  const tarn::Domain one(1);
  const auto a = tarn::create<long>("a", one), b = tarn::create<long>("b", one);
  a(0) = 1;
  b(0) = 2;
  const long first_worker = tarn::reduce(one, tarn::max, [=](Index) { return 0 * a(0) + getpid(); });
  try {
    tarn::step([&] {
      // The worker's ID stands for the clock, so that nothing depends on timing.
      tarn::forall(one, [=](Index) { a(0) = getpid() == first_worker ? 0 : +b(0); });
      std::cout << "ready" << std::endl, std::cin.get();
      std::cout << a(0) << " ";
      std::thread([&] { b(0) = +a(0); }).join();
    });
    std::cout << "saved";
  } catch (const tarn::Conflict&) {
    std::cout << "conflict";
  }
}
"""
)
cluster = Cluster(3)
child = cluster.start(job)
child.stdout.readline()
signal_each(cluster.workers(), signal.SIGKILL)
said, complained = child.communicate("\n", timeout=100)
verdict(said == "2 conflict", said + complained[-300:])
