"""A loop that only moves elements keeps the codes in their NaNs."""

from _bodies import account, program
from rig import Cluster, undecided, verdict

built = program(
    r"""
void test(const std::string& how) {
  const Index rows = 100, n = 200;
  const double land = std::nan("1"), ice = std::nan("2");
  auto sst = fresh<double>("sst", Domain{rows, n});
  std::vector<double> values(rows * n);
  for (Index k = 0; k < rows * n; ++k) values[k] = k % 10 == 0 ? land : k % 10 == 1 ? ice : k;
  sst.put(values);
  if (how != "control") tarn::forall(sst.domain(), [=](Index y, Index x) { sst(y, x) = sst(y, (x + n / 2) % n); });
  int lands = 0, ices = 0;
  for (const double& value : sst.get()) lands += std::memcmp(&value, &land, 8) == 0, ices += std::memcmp(&value, &ice, 8) == 0;
  std::printf("%d land, %d ice", lands, ices);
}
"""
)
cluster = Cluster(3)
control = cluster.run(built, "control")
if control.stdout != "2000 land, 2000 ice":
    undecided("with no loop, " + account(control))
done = cluster.run(built)
verdict(done.stdout == control.stdout, "for 2000 of each, " + account(done))
