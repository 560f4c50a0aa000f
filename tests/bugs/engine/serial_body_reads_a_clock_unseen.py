"""A step saves the values that it read, however its serial body got a seed from a clock."""

import platform

from _bodies import program
from rig import Cluster, verdict

SOURCE = r"""
#include <chrono>
#include <ctime>
[[gnu::noipa]] long by(int (*read)(clockid_t, timespec*)) {
  timespec now;
  return read(CLOCK_REALTIME, &now), now.tv_nsec;
}
template <class Function> [[gnu::noipa]] auto call(Function* function) { return function(); }
long seed;
long noise(Index k) {
  if (seed == 0) seed = CLOCK;
  return tarn::Random(seed, k).below(1'000'000'000);
}
void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{100});
  tarn::remove("log");
  tarn::step([&] {
    tarn::forall(a.domain(), [=](Index k) { a(k) = noise(k); });
    tarn::create<long>("log", Domain{1})(0) = a(1);  // A new array makes the step run its loop again.
  });
  std::printf("%d", a(7) == noise(7));
}
"""
clocks = [
    "by(clock_gettime)",
    "call(std::chrono::steady_clock::now).time_since_epoch().count()",
] + ["__builtin_ia32_rdtsc()"] * (platform.machine() == "x86_64")
cluster = Cluster(3)
said = {clock: cluster.run(program(SOURCE, f"-DCLOCK={clock}")).stdout for clock in clocks}
verdict(set(said.values()) == {"1"}, f"whether the values are those of main's seed: {said}")
