"""A step's error is thrown at once, also while the step before it is being replayed."""

import signal
import time

from rig import Cluster, program, signal_each, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

void meet() {
  std::cout << std::endl;
  std::cin.get();
}

int main() {
  const auto a = tarn::create<long>("a", tarn::Domain(1));
  const tarn::Saving first = tarn::step_async([&] {
    tarn::forall(a.domain(), [=](tarn::Index k) {
      std::this_thread::sleep_for(3s);
      a(k) += 1;
    });
    meet();
  });
  Clock::time_point thrown;
  try {
    tarn::step_async([&] {
      a(0) = 7;
      meet();
      thrown = Clock::now();
      throw std::runtime_error("no");
    });
  } catch (const std::runtime_error&) {
    std::cout << (Clock::now() - thrown < 1500ms ? "prompt " : "late ");
  }
  std::cout << first.wait() << ' ' << a.get()[0];
}
"""
)
cluster = Cluster(3)
child = cluster.start(job)


def let_go():
    print(file=child.stdin, flush=True)


child.stdout.readline()
old = set(cluster.workers())
signal_each(old, signal.SIGSTOP)  # So the first step is unsaved when the second begins.
let_go()
child.stdout.readline()
signal_each(old, signal.SIGKILL)
while child.poll() is None and old.issuperset(cluster.workers()):
    time.sleep(0.02)
let_go()
saw = child.stdout.read()
verdict(saw == "prompt 1 1", saw + child.stderr.read()[-300:])
