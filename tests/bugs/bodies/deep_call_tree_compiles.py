"""A body compiles though its functions each call the next from several places, as Boost.Math's quantiles do."""

from rig import SCRATCH, TARN, Cluster, run, undecided, verdict

(SCRATCH / "tree.cpp").write_text(
    r"""
#include <tarn/tarn.hpp>
#include <cmath>
template <int kDepth>
double refine(double x) {
  if constexpr (kDepth == 0) return std::erf(x);
  else return x < 1 ? refine<kDepth - 1>(std::exp(x)) : refine<kDepth - 1>(std::log(x)) + refine<kDepth - 1>(std::sin(x));
}
#ifdef CONTROL
[[gnu::noinline]]
#endif
double index_of(double x) { return refine<12>(x); }
int main() {
  const std::vector<double> got = tarn::collect(tarn::Domain(10), [](tarn::Index k) { return index_of(k); });
  return got[7] != index_of(7) || !(tarn::reduce(tarn::Domain(10), tarn::sum, [](tarn::Index k) { return index_of(k); }) > 0);
}
"""
)


def compiles(*flags: str) -> bool:
    limited = 'ulimit -t 20 -v 1500000 -c 0; exec "$@"'
    return run("bash", "-c", limited, "-", TARN, "c++", "tree.cpp", *flags).returncode == 0


if not compiles("-DCONTROL"):
    undecided("it does not compile even with noinline")
if not compiles():
    verdict(False, "the compiler had 20 s of processor time and 1.5 GB")
done = Cluster().run("./a.out")
verdict(done.returncode == 0, f"it compiles, and its comparison with main gives {done.returncode}")
