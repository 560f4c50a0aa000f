"""A parallel loop of integers raises `FE_INEXACT`, as every parallel loop does, and no other flag."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{100});
  std::feclearexcept(FE_ALL_EXCEPT);
  tarn::forall(a.domain(), [=](Index k) { a(k) = k; });
  std::printf("%d", std::fetestexcept(FE_ALL_EXCEPT) == FE_INEXACT);
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "1", account(done))
