"""A function for tarn::lanes that reads a global vector of 2 MiB kills every worker, again and again.

Promise: docs/internals/globals.md, once a body has missed a block "the loop is run again, and from then on up to 64 MiB
travel"; docs/program/loops.md, globals have main's values "or else the loop fails and says why".
What happens: the same function works as a plain call in the body. Through lanes it runs outside any fiber, so its
fault ends the worker, and the loop fails with "its workers keep ending: ... killed by signal 11".
Expected: the sums.
How often: always.
Cause: worker/execute/lanes.cpp, Lanes::compute, runs the user's code on the scheduler's stack.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
std::vector<double> coefficients;

void test() {
  coefficients.assign(1 << 18, 2.0);
  const auto series = [](auto x) {
    for (int k = 0; k < 200; ++k) x = x + coefficients[1000 * k];
    return x;
  };
#ifdef CONTROL
  compare("the sum", tarn::reduce(Domain(1000), tarn::sum, [=](Index) { return series(1.0); }), 401000);
#else
  compare("the sum", tarn::reduce(Domain(1000), tarn::sum, [=](Index) { return tarn::lanes(series, 1.0); }), 401000);
#endif
}
""",
    may_refuse=False,
)
