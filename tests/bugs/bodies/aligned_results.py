"""With -march=native, a body may return an over-aligned plain struct."""

from _serial import build, starting
from rig import Cluster, undecided, verdict

SOURCE = r"""
struct alignas(ALIGNMENT) Moments {
  double of[4];
};

void test() {
  for (Index n : {1000, 30011, 100003, 250007}) {
    const auto t = fresh<double>("t", Domain(n));
    tarn::forall(t.domain(), [=](Index k) { t(k) = k % 4; });
    const auto add = [](const Moments& a, const Moments& b) {
      Moments sum;
      for (int k = 0; k < 4; ++k) sum.of[k] = a.of[k] + b.of[k];
      return sum;
    };
    const Moments all = tarn::reduce(t.domain(), add, [=](Index k) {
      const double x = t(k);
      return Moments{x, x + 1, x + 2, x + 3};
    });
    compare("count", all.of[1] - all.of[0], n);
  }
}
"""
if " avx2 " not in open("/proc/cpuinfo").read():
    undecided("this processor has no AVX2")
cluster = Cluster()
if (
    build("control", SOURCE, "-DALIGNMENT=8", "-march=native").returncode
    or len(starting(cluster.run("./control").stdout, "same")) != 4
):
    undecided("the control failed")
built = build("subject", SOURCE, "-DALIGNMENT=32", "-march=native")
if built.returncode:
    verdict("align" in built.stderr, "it does not compile")
done = cluster.run("./subject")
verdict(len(starting(done.stdout, "same")) == 4, f"status {done.returncode}: {done.stdout}")
