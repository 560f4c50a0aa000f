"""pow with an exponent of 2 or -1 that is read at run time has the bits of the same program without Tarn.

For a helper that is called with a constant, those of a plain build at -O0 will do, as g++ itself has two answers.
"""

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
