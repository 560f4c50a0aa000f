"""A step that only increments doesn't conflict, even if a sum is -0 because it rounds downward."""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <thread>
void test(const std::string&) try {
  const auto a = fresh<double>("a", Domain{2});
  a(0) = 1;
  std::fesetround(FE_DOWNWARD);
  tarn::step([&] {
    a(0) += -1;
    std::thread([=] { a(1) += 2; }).join();
  });
  std::printf("%g %g", +a(0), +a(1));
} catch (const tarn::Error& error) { show(error); }
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "-0 2", account(done))
