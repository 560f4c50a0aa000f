"""A loop that changes a few elements in each of a real machine's blocks stalls the nodes for seconds, deposes leaders and passes --memory.

Promise: a node and its workers keep within --memory (D81), and even a lost leader's blocks serve again within 1.5 s (D75). Here nothing is lost.

What happens, in 9c2dd481: 100 elements change in each of 225,000 blocks. A node alone takes 1.1 to 2 GiB of a cap of 768 MiB, there are 10 to 14 elections, and a write to another array waits 3 to 4 s.
With 1% of a 42 GB array of doubles and --memory 19G there were 34 elections and a wait of 7.9 s. The waits and elections showed in all four runs. The case needs about 5 GiB of memory, and as much disk.

Expected: no node passes its cap, and other writers hardly notice.

Cause: Workspace::overlay_room (src/worker/workspace/workspace.cpp) chooses between a patch and a blob block by block, with no bound on the sum. So millions of elements go through each group's log, and
all three replicas keep them in memory. They are applied and checkpointed on the event loop, and then folded into blobs anyway, as a group's budget is 524,288.
studies/beyond-memory/2-bound-patches.patch makes the case pass.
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
    peak <= MEMORY_MIB and slowest < 1.5,
    f"with --memory {MEMORY_MIB}M a node alone took {peak} MiB; there were {terms(cluster) - before} elections, and a write to another array took {slowest} s",
)
