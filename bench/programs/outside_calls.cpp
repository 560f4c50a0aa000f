// Has 32 threads of main each make `on` calls, one at a time, that add up 20 neighbouring elements.
// The calls write nothing, and are outside any loop or step.
#include <thread>

#include "common.hpp"

int main() {
  tarn::remove("outside_calls/stock");
  constexpr Index kBins = sized(400'000, 4'000'000), kShelf = 20, kThreads = 32,
                  kEach = sized(70, 700);
  const auto stock = tarn::create<int>("outside_calls/stock", Domain{kBins});
  tarn::forall(stock.domain(), [=](Index b) { stock(b) = int(scramble(b) % 500); });
  const auto shelf = [](Index k) { return Index(scramble(k + kBins) % (kBins / kShelf)) * kShelf; };
  std::vector<Index> found(kThreads), wanted(kThreads);

  const double cluster = seconds([&] {
    std::vector<std::jthread> threads;
    for (Index t = 0; t < kThreads; ++t)
      threads.emplace_back([&, t] {
        for (Index k = t * kEach; k < (t + 1) * kEach; ++k)
          found[t] += tarn::on(stock(shelf(k)), [stock, first = shelf(k)] {
            Index total = 0;
            for (Index b = first; b < first + kShelf; ++b) total += int(stock(b));
            return total;
          });
      });
  });

  const std::vector<int> plain = stock.get();
  const double one_core = seconds([&] {
    for (Index k = 0; k < kThreads * kEach; ++k)
      for (Index b = shelf(k); b < shelf(k) + kShelf; ++b) wanted[k / kEach] += plain[b];
  });

  const bool right = found == wanted;
  tarn::remove("outside_calls/stock");
  return verdict("outside_calls", cluster, one_core, right ? 0 : 1);
}
