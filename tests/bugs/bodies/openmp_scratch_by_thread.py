"""A body may keep scratch space for each OpenMP thread, and read an array in its region."""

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
