"""With clang, the masks of SSE's comparisons stay whole, though they have the bits of a NaN."""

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
