"""With clang, Tarn's plugin for NaNs miscompiles code that uses SSE intrinsics, so 3.7 becomes 3, though the data has no NaN.

Promise: docs/reference/bodies.md, "A loop's body computes what it would in a plain loop". Its section on NaN says only that
"arithmetic always gives the standard `NAN`".
What happens: a helper clips negative rain without a branch, with `_mm_cmplt_sd` and `_mm_and_pd`. The mask of a true comparison is all
ones, which is the pattern of a NaN. The plugin replaces it with 0x7ff8000000000000, and so each value keeps only the first bit of its
fraction. The loop saves those values. The same happens in `main`, and to negative integers that pass through `_mm_blendv_ps`. With g++,
and with clang in release 0.3.0 (9c2dd48), the values are right.
Expected: 0 and 3.7.
How often: always (3 of 3).
Cause: read. is_arithmetic in src/compiler_plugin/clang/plugin.cpp takes every intrinsic from floats to floats for arithmetic, including
x86's comparisons, blends, permutes and gathers.
"""

# Open bug: expected to fail.

import os
import shutil

from _bodies import account, program
from rig import Cluster, undecided, verdict

SOURCE = r"""
#include <emmintrin.h>
inline double not_negative(double x) {
  const __m128d value = _mm_set_sd(x);
  return _mm_cvtsd_f64(_mm_and_pd(_mm_cmplt_sd(_mm_setzero_pd(), value), value));
}
void test(const std::string&) {
  auto rain = fresh<double>("rain", Domain{2});
  rain.put(std::vector{-0.1, 3.7});
  tarn::forall(rain.domain(), [=](Index k) { rain(k) = not_negative(rain(k)); });
  std::printf("%g and %g", +rain(0), +rain(1));
}
"""
if not shutil.which("clang++"):
    undecided("there is no clang++")
cluster = Cluster(3)
control = cluster.run(program(SOURCE))
if control.stdout != "0 and 3.7":
    undecided("with g++, " + account(control))
os.environ["TARN_CXX"] = "clang++"
done = cluster.run(program(SOURCE))
verdict(done.stdout == control.stdout, "for 0 and 3.7, " + account(done))
