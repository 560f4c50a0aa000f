"""A select that runs again after a conflict prints once, and changes a global as one run would."""

import os

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <atomic>
#include <cstdio>
#include <thread>
using tarn::Index;
long calls = 0;
int main() {
  const auto from = tarn::create<long>("from", tarn::Domain{100}), into = tarn::create<long>("into", tarn::Domain{100});
  const auto limit = tarn::create<long>("limit", tarn::Domain{1});
  tarn::forall(from.domain(), [=](Index k) { from(k) = k; });
  std::atomic<bool> is_over = false;
  std::thread rival([&] { while (!is_over) limit(0) += 1; });
  for (int round = 0; round < 10; ++round) {
    tarn::select(from, into, [=](long value) {
      if (value == 7) std::puts("seven"), usleep(20'000);
      return value < 50 && limit(0) >= 0;
    });
    try {
      tarn::select(from, into, [=](long value) { return ++calls, usleep(100), value < 50 && limit(0) >= 0; });
    } catch (const std::exception& error) { std::puts(error.what()); }
  }
  is_over = true;
  rival.join();
  std::printf("%ld\n", calls);
}
"""
)
done = Cluster(3, "--threads", 2, "--memory", "256M").run(built)
if not done.stdout:
    undecided(done.stderr[-300:])
lines = done.stdout.splitlines()
verdict(
    lines == ["seven"] * 20 + ["2000"],
    f"{lines.count('seven')} lines for 20, then {lines[-2:]} {done.stderr[-200:]}",
)
