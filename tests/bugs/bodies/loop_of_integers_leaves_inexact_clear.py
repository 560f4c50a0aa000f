"""After a parallel loop of integers, FE_INEXACT is as clear as after a plain one."""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{100});
  std::feclearexcept(FE_ALL_EXCEPT);
  tarn::forall(a.domain(), [=](Index k) { a(k) = k; });
  std::printf("%d", std::fetestexcept(FE_INEXACT));
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "0", account(done))
