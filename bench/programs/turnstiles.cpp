// Has 128 threads of one program count people through turnstiles, and read each count back.
// Every operation is on one element, outside any loop. The plain version is in memory, not durable.
#include <atomic>
#include <thread>

#include "common.hpp"

int main() {
  tarn::remove("turnstiles/count");
  constexpr Index kGates = 2'500, kThreads = 128, kEach = sized(100, 1'000);
  const auto count = tarn::create<Index>("turnstiles/count", Domain{kGates});
  std::atomic<Index> stale = 0;

  const double cluster = seconds([&] {
    std::vector<std::jthread> threads;
    for (Index t = 0; t < kThreads; ++t)
      threads.emplace_back([&, t] {
        for (Index k = 0; k < kEach; ++k) {
          const Index gate = Index(scramble(t * kEach + k) % kGates),
                      before = count(gate).fetch_add(1);
          stale += Index(count(gate)) <= before;
        }
      });
  });

  std::vector<Index> wanted(kGates);
  const double one_core = seconds([&] {
    for (Index k = 0; k < kThreads * kEach; ++k) ++wanted[scramble(k) % kGates];
  });

  const bool right = stale == 0 && count.get() == wanted;
  tarn::remove("turnstiles/count");
  return verdict("turnstiles", cluster, one_core, right ? 0 : 1);
}
