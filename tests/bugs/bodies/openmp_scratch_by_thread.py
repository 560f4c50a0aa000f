"""A body that keeps scratch space for each OpenMP thread, and reads an array in its region, fails.

Promise: a refusal does not catch an ordinary body that was right. 0.2.0 runs this loop serially, with the right sums.
What happens: "a read can't be made by a thread that a body has started".
Cause: worker/openmp.cpp gives every region a real team once the body has called omp_get_max_threads.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <omp.h>
#include <numeric>

void test() {
  const auto hourly = fresh<double>("hourly", Domain(2400)), daily = fresh<double>("daily", Domain(100));
  tarn::forall(hourly.domain(), [=](Index k) { hourly(k) = k / 24; });
  tarn::forall(daily.domain(), [=](Index day) {
#ifdef CONTROL
    std::vector<double> parts(4);
#else
    std::vector<double> parts(omp_get_max_threads());
#endif
#pragma omp parallel for
    for (int hour = 0; hour < 24; ++hour) parts[omp_get_thread_num()] += hourly(day * 24 + hour);
    daily(day) = std::accumulate(parts.begin(), parts.end(), 0.0);
  });
  compare("the days' sums", daily.get(), [](Index day) { return 24.0 * day; });
}
""",
    "-fopenmp",
    may_refuse=False,
    env={"OMP_NUM_THREADS": "4"},
)
