"""A reduction by the user's own operator, whose body adds noise to an array and returns it, is not saved from two runs.

One whose body repeats itself is replayed with no conflict, however many chunks it has, and though its result has padding.
"""

from rig import Cluster, program, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
struct Padded { char sign; long sum; };
void test(tarn::Index size, bool is_noisy, auto add, auto wrap, auto sum_in) {
  tarn::remove("noise"), tarn::remove("total");
  const auto all = tarn::Domain{size}.distributed(tarn::Distribution::block_cyclic, {1500});
  const auto noise = tarn::create<long>("noise", all), total = tarn::create<long>("total", tarn::Domain{1});
  try {
    tarn::step([&] {
      total(0) = sum_in(tarn::reduce(all, add, [=](tarn::Index k) {
        const long drawn = is_noisy && k == size - 1 ? std::chrono::steady_clock::now().time_since_epoch().count() : k;
        noise(k) += drawn;
        return wrap(drawn);
      }));
      tarn::temporary<long>(tarn::Domain{4}).get();  // So that the loop runs again.
    });
    std::printf("%ld ", total(0) - tarn::reduce(all, tarn::sum, [=](tarn::Index k) { return +noise(k); }));
  } catch (const tarn::Conflict&) { std::printf(is_noisy ? "0 " : "conflict "); }
}
int main() {
  for (const tarn::Index size : {100, 50'000}) {
    for (const bool is_noisy : {true, false}) {
      test(size, is_noisy, std::plus<long>(), std::identity(), std::identity());
      test(size, is_noisy, [](Padded a, Padded b) { return Padded{1, a.sum + b.sum}; },
           [](long x) { return Padded{1, x}; }, [](Padded x) { return x.sum; });
    }
  }
}
"""
)
done = Cluster(3, "--threads", 2, "--memory", "256M").run(built)
verdict(
    done.stdout == "0 " * 8, f"the totals differ from the arrays' by {done.stdout} {done.stderr}"
)
