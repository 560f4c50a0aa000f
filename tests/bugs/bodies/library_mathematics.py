"""pow and functions of constants give other bits than in the same program without Tarn.

Promise: docs/guarantees.md, "A body computes what it would in a serial loop over the snapshot". docs/program/loops.md
excuses `pow(x, 2)`, `pow(x, -1)` and functions of literals.
What happens: one source is built with plain g++ and with `tarn c++`, both at -O3. With an exponent of 2 or -1 that is
read at run time, the plain program calls the C library, and Tarn multiplies or divides: about one value in a thousand
differs in its last bit. A helper that is called with a constant is folded by the plain compiler, with correct
rounding, and Tarn calls the library.
Expected: the plain program's bits. For the helper, the plain program's at -O0 will do, as g++ itself has two answers.
How often: always.
Cause: include/tarn/detail/unfolded_math.hpp, TARN_POWER, tests the exponent at run time.
"""

# Open bug: expected to fail.

from rig import SCRATCH, Cluster, must, program, undecided, verdict

SOURCE = r"""
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <vector>
#ifndef PLAIN
#include <tarn/tarn.hpp>
#endif

static double damping(double rate) { return std::tanh(rate); }

int main(int, char** arguments) {
  const double exponent = std::atof(arguments[1]);
  const auto body = [=](long k) { return k == 0 ? damping(0.7) : std::pow(1 + 0.00137 * k, exponent); };
#ifdef PLAIN
  std::vector<double> values;
  for (long k = 0; k < 100000; ++k) values.push_back(body(k));
#else
  const std::vector<double> values = tarn::collect(tarn::Domain(100000), body);
#endif
  for (const double value : values) std::printf("%a\n", value);
}
"""
cluster = Cluster()
subject = program(SOURCE)
for level in "03":
    must("g++", f"-O{level}", "-ffp-contract=off", "-DPLAIN", "program.cpp", "-o", f"plain{level}")


def differences(exponent: float) -> int:
    got = cluster.run(subject, exponent).stdout.split()
    slow, fast = (must(SCRATCH / f"plain{level}", exponent).split() for level in "03")
    if len(got) != len(fast):
        undecided("the loop failed")
    return sum(one not in pair for one, *pair in zip(got, slow, fast))


if differences(3):
    undecided("the control, with an exponent of 3, differs")
squares, reciprocals = differences(2), differences(-1)
verdict(
    squares + reciprocals == 0,
    f"of 100,000 values, {squares} squares and {reciprocals} reciprocals are not the plain program's",
)
