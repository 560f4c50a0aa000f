"""A loop's floating-point increments are summed exactly under the caller's rounding mode and flush-to-zero."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <xmmintrin.h>
#include <cfenv>
#include <cstdio>
#include <string>
using tarn::Index;
int main(int, char** arguments) {
  const std::string kind = arguments[1];
  auto sums = tarn::create<double>(kind, tarn::Domain{3});
  const unsigned usual = _mm_getcsr();
  if (kind == "modes") std::fesetround(FE_UPWARD);
  tarn::forall(tarn::Domain{3000}, [=](Index k) { sums(0) += k == 1 ? 1e-40 : k % 3 == 0 ? 1.0 : k % 3 == 1 ? 0.0 : -1.0; });
  tarn::step([&] { sums(2) = 1, sums(2) += 1e-40; });
  std::fesetround(FE_TONEAREST);
  if (kind == "modes") _mm_setcsr(usual | 0x8040);
  tarn::forall(tarn::Domain{60000}, [=](Index k) { sums(1) += k % 2 ? 1.5e-307 : -1.4999e-307; });
  _mm_setcsr(usual);
  std::printf("%.17g %.17g %.17g\n", +sums(0), +sums(1), +sums(2));
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
usual = rig.must(program, "usual", env=cluster.env).split()
if float(usual[0]) != 1e-40 or float(usual[1]) != (1.5e-307 - 1.4999e-307) * 30000:
    rig.undecided(f"the control gave {usual}")
done = cluster.run(program, "modes")
if done.returncode != 0:
    rig.verdict("tarn::Error" in done.stderr, f"it exited {done.returncode}: {done.stderr[-200:]}")
got = done.stdout.split()
rig.verdict(
    got[:2] == usual[:2],
    f"rounding upward gave {got[0]} for {usual[0]}, and flush-to-zero {got[1]} for {usual[1]}; the step gave {got[2]}",
)
