"""Negating a signalling NaN raises no flag, as in a program without Tarn."""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <limits>
volatile double given = std::numeric_limits<double>::signaling_NaN(), negated;
void test(const std::string&) {
  std::feclearexcept(FE_ALL_EXCEPT);
  negated = -given;
  std::printf("%d", std::fetestexcept(FE_INVALID));
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "0", account(done))
