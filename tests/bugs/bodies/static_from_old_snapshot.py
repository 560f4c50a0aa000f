"""A static constant keeps the value that it got in a try of the loop which conflicted, and was thrown away.

Promise: docs/program/loops.md, reads "see one snapshot", other programs "come wholly before or wholly after the loop",
and a `static` constant "is initialised by the first iteration to reach it".
What happens: the body keeps `static const double datum = level(0)` and stores level(0) - datum, which is 0 on any one
snapshot. Another thread raises level(0) meanwhile. The loop conflicts and is run again on a new snapshot, but with the
old datum, and saves a difference that no serial order explains.
Expected: 0 everywhere.
How often: in nearly every run.
Cause: caller/library/launches.cpp, run_with_statics, calls globals::take_back for a rehearsal at once, and nothing
undoes that when the step is tried again.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <thread>

template <int kCopy>
void anomalies(tarn::Array<double, 1> level, tarn::Array<double, 1> out) {
  tarn::forall(out.domain(), [=](Index k) {
#ifdef CONTROL
    const double datum = level(0);
#else
    static const double datum = level(0);
#endif
    out(k) = level(0) - datum;
  });
  compare("anomalies", out.get(), [](Index) { return 0.0; });
}

void test() {
  const auto level = fresh<double>("level", Domain(200000)), out = fresh<double>("out", Domain(200000));
  const std::jthread gauge([=](std::stop_token stop) {
    while (!stop.stop_requested()) level(0) += 1;
  });
  anomalies<0>(level, out);
  anomalies<1>(level, out);
}
"""
)
