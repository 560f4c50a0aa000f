"""Every thread of an OpenMP team can use arrays in its body's name."""

from _serial import check

SOURCE = r"""
#include <omp.h>
#include <algorithm>

int told;

// Each thread sets its own entry, so a smaller team would leave zeros.
template <class Read>
double least(Read read) {
  std::vector<double> part(told);
  double all = 0;
#pragma omp parallel
  {
    double& own = part[omp_get_thread_num()];
    own = 1e9;
#pragma omp for schedule(dynamic)
    for (int hour = 0; hour < 24; ++hour) own = std::min<double>(own, read(hour));
#pragma omp single
    all = *std::min_element(part.begin(), part.end());
  }
  return all;
}

void test() {
#ifdef CONTROL
  return compare("nothing", 0, 0);
#endif
#pragma omp parallel
#pragma omp master
  told = omp_get_num_threads();
  constexpr Index days = 60;
  const Domain hours = Domain(24 * days).distributed(tarn::Distribution::block_cyclic, {7});
  const auto hourly = fresh<double>("hourly", hours), copy = fresh<double>("copy", hours);
  const auto daily = fresh<double>("daily", Domain(days));
  const auto count = fresh<float>("count", Domain(1));
  tarn::forall(hours, [=](Index k) { hourly(k) = k + 1; });
  tarn::forall(daily.domain(), [=](Index day) {
    daily(day) = 24 * day;
    const double found = least([=](int hour) {
      const Index k = Index(daily(day)) + hour;
      copy(k) = tarn::on(hourly(k), [=] { return 2 * hourly(k); });
      count(0) += 0.5;
      return tarn::lanes([](auto x) { return x / 2; }, +copy(k));
    });
    daily(day) = found + copy(24 * day + 23);
  });
  compare("days", daily.get(), [](Index day) { return 72.0 * day + 49; });
  compare("copies", copy.get(), [](Index k) { return 2.0 * k + 2; });
  compare("count", count(0), 12 * days);

  for (int culprit : {0, 3}) {
    std::string said;
    try {
      tarn::forall(daily.domain(), [=](Index day) {
#pragma omp parallel
        copy(day) = hourly(day >= 7 && omp_get_thread_num() == culprit ? -1 : 0);
      });
    } catch (const tarn::Error& error) {
      said = error.what();
    }
    compare("the error", said.find("index (7)") != said.npos && said.find("hourly") != said.npos, true);
  }
  compare("afterwards", tarn::reduce(daily.domain(), tarn::sum, [=](Index) { return least([=](int k) { return +hourly(k); }); }), days);
}
"""

check(
    SOURCE,
    "-fopenmp",
    may_refuse=False,
    threads=2,
    env={"OMP_NUM_THREADS": "4", "OMP_WAIT_POLICY": "passive"},
)
