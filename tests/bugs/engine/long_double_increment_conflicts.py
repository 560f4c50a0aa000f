"""A step's increment by a `long double` merges with another writer's, and rounds as in plain C++."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <thread>
template <class Real>
void check(long double term) try {
  const auto a = fresh<Real>("a", Domain{2});
  Real plain = a(0) = 1;
  tarn::step([&] {
    for (int k = 0; k < 3; ++k) a(0) += term, plain += term;
    a(1) += 1;
    std::thread([=] { a(1) += 2; }).join();
  });
  std::printf("%d", a(0) == plain && a(1) == 3);
} catch (const tarn::Error& error) { show(error); }
void test(const std::string&) {
  check<double>(0.1L), check<double>(0x1p-53L + 0x1p-63L + 0x1p-110L), check<float>(0x1p-24L + 0x1p-60L);
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "111", account(done))
