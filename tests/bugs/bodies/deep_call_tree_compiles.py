"""A body whose functions each call the next from several places, as Boost.Math's quantiles do, does not finish compiling.

Promise: docs/program/loops.md, a body may use any function in the program.
Cause: each version of a body has all that it calls inlined. See journal/bugs/regex-compile-time.md.
"""

# Open bug: expected to fail.

from rig import SCRATCH, TARN, run, undecided, verdict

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
int main() { return tarn::reduce(tarn::Domain(10), tarn::sum, [](tarn::Index k) { return index_of(k); }) > 0; }
"""
)


def compiles(*flags: str) -> bool:
    limited = 'ulimit -t 20 -v 1500000 -c 0; exec "$@"'
    return run("bash", "-c", limited, "-", TARN, "c++", "-c", "tree.cpp", *flags).returncode == 0


if not compiles("-DCONTROL"):
    undecided("it does not compile even with noinline")
verdict(compiles(), "the compiler had 20 s of processor time and 1.5 GB")
