"""A thread that sees the atomic count which a serial body has released also sees the data that the body wrote before it."""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <atomic>
#include <cstdio>
#include <thread>
#include <unistd.h>
constexpr long kSize = 400'000;
struct {
  std::atomic<long> filled;
  long items[kSize];
} queue;  // One producer and one consumer, with no data race.
int main(int, char** words) {
  const auto a = tarn::create<long>(words[1], tarn::Domain(kSize));
  a.put(std::vector(kSize, 1L));
  long total = 0;
  std::thread consumer([&] {
    for (long taken = 0; taken < kSize; usleep(200))
      while (taken < queue.filled) total += queue.items[taken++];
  });
  tarn::forall(a.domain(), [=](tarn::Index k) { queue.items[queue.filled] = a(k), ++queue.filled; });
  consumer.join();
  std::printf("%ld", total);
}
"""
built, cluster = program(SOURCE), Cluster(3)
if (control := cluster.run(built, "control", env={"TARN_SERIAL": "1"}).stdout) != "400000":
    undecided(f"the control gave {control}")
said = [cluster.run(built, f"a{k}").stdout for k in range(3)]
verdict(set(said) == {control}, f"the consumer summed 400000 ones to {said}")
