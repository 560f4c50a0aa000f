"""A step doesn't run its earlier loops again because another thread makes temporaries."""

# Open bug: expected to fail.
from rig import Cluster, must, program, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <thread>
using tarn::Index;
[[gnu::noipa]] double warmer(double value) { return value + 1; }  // As in a library.
int main() {
  const auto heat = tarn::create<double>("heat", tarn::Domain{Index{1} << 21});
  for (const bool with_temporaries : {false, true}) {
    std::atomic<bool> has_ended = false;
    std::thread other([&] {
      for (; !has_ended; usleep(5'000))
        tarn::step([&] { if (with_temporaries) tarn::temporary<double>(tarn::Domain{10}); });
    });
    const auto began = std::chrono::steady_clock::now();
    tarn::step([&] {
      for (int hour = 0; hour < 60; ++hour) tarn::forall(heat.domain(), [=](Index i) { heat(i) = warmer(heat(i)); });
    });
    std::printf("%f ", std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
    has_ended = true;
    other.join();
  }
  std::printf("%f\n", +heat(0));
}
"""
)
cluster = Cluster()
plain, beside, value = map(float, must(built, env=cluster.env, limit=600).split())
verdict(
    value == 120 and beside < 3 * plain,
    f"a step of 60 loops took {plain:.1f} s, and {beside:.1f} s beside another thread's temporaries",
)
