"""A reduction by the user's own operator, whose body adds noise to an array and returns it, is not saved from two runs."""

# Open bug: expected to fail.
from rig import Cluster, program, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
int main() {
  const auto noise = tarn::create<long>("noise", tarn::Domain{100}), total = tarn::create<long>("total", tarn::Domain{1});
  try {
    tarn::step([&] {
      total(0) = tarn::reduce(noise.domain(), std::plus<long>(), [=](tarn::Index k) {
        const long drawn = std::chrono::steady_clock::now().time_since_epoch().count() % 1'000'003;
        noise(k) += drawn;
        return drawn;
      });
      tarn::temporary<long>(tarn::Domain{4}).get();  // So that the loop runs again.
    });
  } catch (const tarn::Conflict&) {
  }
  std::printf("%ld", total(0) - tarn::reduce(noise.domain(), tarn::sum, [=](tarn::Index k) { return +noise(k); }));
}
"""
)
done = Cluster().run(built)
verdict(done.stdout == "0", f"the total differs from the array's by {done.stdout} {done.stderr}")
