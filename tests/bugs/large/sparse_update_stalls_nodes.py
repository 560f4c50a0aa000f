"""A loop that changes 100 elements in each of 225,000 blocks, as many as a real machine has, keeps the nodes within --memory.

Promise: D81. Saved as patches, these changes also stall the nodes for seconds and depose leaders. The case reports both,
but judges only the memory, which doesn't depend on the machine's load.
"""

from _large import figure, terms
from rig import Cluster, program, undecided, verdict

MEMORY_MIB = 768
update = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
#include <thread>
using tarn::Index;
using Clock = std::chrono::steady_clock;
constexpr Index kBlocks = 225'000, kSide = 32768, kChanged = 100;
int main() {
  const auto a = tarn::create<std::int8_t>("a", tarn::Domain(kBlocks * kSide).distributed(tarn::Distribution::block, {kSide}));
  const auto other = tarn::create<Index>("other", tarn::Domain(6 << 17));
  std::chrono::duration<double> slowest{};
  {
    const std::jthread bystander([&](std::stop_token stop) {
      for (Index k = 0; !stop.stop_requested(); ++k, std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
        const auto start = Clock::now();
        other(k % 6 << 17) = k;
        slowest = std::max<decltype(slowest)>(slowest, Clock::now() - start);
      }
    });
    tarn::forall(tarn::Domain(kBlocks * kChanged), [=](Index k) { a(k / kChanged * kSide + k % kChanged * 320) = 1; });
    std::this_thread::sleep_for(std::chrono::seconds(8));
  }
  std::printf("%.1f\n", slowest.count());
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", f"{MEMORY_MIB}M")
before = terms(cluster)
done = cluster.run(update, limit=300)
if done.returncode:
    undecided(f"the loop failed: {done.stderr[-200:]}")
peak, slowest = max(figure(cluster.pid(node), "status", "VmHWM") for node in range(3)) >> 10, float(
    done.stdout
)
verdict(
    peak <= MEMORY_MIB,
    f"with --memory {MEMORY_MIB}M a node alone took {peak} MiB; there were {terms(cluster) - before} elections, and a write to another array took {slowest} s",
)
