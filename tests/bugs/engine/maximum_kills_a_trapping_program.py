"""In a program that traps FE_INVALID, `nanmax` over a masked field gives the maximum."""

from _bodies import account, program
from rig import Cluster, undecided, verdict

built = program(
    r"""
void test(const std::string& how) {
  auto sst = fresh<float>("sst", Domain{200, 300});
  tarn::forall(sst.domain(), [=](Index y, Index x) { sst(y, x) = x % 7 == 0 ? NAN : y + x; });
  const auto value = [=](Index y, Index x) { return sst(y, x); };
  feenableexcept(FE_INVALID);
  try {
    const float most = how == "control" ? tarn::reduce(sst.domain(), tarn::nanmaxloc, value).value
                                        : tarn::reduce(sst.domain(), tarn::nanmax, value);
    std::printf("%g\n", most);
  } catch (const tarn::Error& error) { show(error); }
}
"""
)
cluster = Cluster(3)
control = cluster.run(built, "control")
if control.stdout != "498\n":
    undecided("with nanmaxloc, " + account(control))
done = cluster.run(built)
verdict(done.returncode == 0 and done.stdout == "498\n", "with nanmax, " + account(done))
