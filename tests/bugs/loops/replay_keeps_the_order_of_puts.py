"""A step's puts and element writes, of which some overlap, give the same when they are replayed.

Creating an array later in the step makes it replay them, as a fault does.
"""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
#include <random>
using tarn::Domain, tarn::Index;

int main() {
  const auto a = tarn::create<long>("a", Domain(4000).distributed(tarn::Distribution::block, {20}));
  const auto alias = tarn::open<long, 1>("a");
  std::vector<long> expected(4000);
  std::mt19937 random(1);
  tarn::step([&] {
    for (long k = 1; k <= 600; ++k) {
      const Index first = random() % 3970;
      (k % 2 ? a : alias).put({{first}, {30}}, std::vector(30, k));
      std::fill_n(&expected[first], 30, k);
      if (k % 7 == 0) a(first / 2) += k, expected[first / 2] += k;
      if (k % 250 > 0) continue;
      tarn::forall(a.domain(), [=](Index i) { a(i) = 3 * a(i); });
      for (long& value : expected) value *= 3;
    }
    tarn::create<long>("other", Domain(1))(0) = 1;
  });
  std::cout << (a.get() == expected);
}
"""
)
done = Cluster(3).run(job)
verdict(done.stdout == "1", done.stdout + done.stderr[-300:])
