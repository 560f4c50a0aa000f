"""Iterations that take their scratch space only after their first wait still run within --memory.

Thousands have started by then. Each goes on to wait again, for a read, a call or its lanes.
"""

from _shared import must_fit

must_fit(
    r"""
[[gnu::noipa]] double ends_of(const std::vector<double>& days) { return days.front() + days.back(); }

bool is_right(bool control) {
  constexpr Index kTable = 16'000'000, kStations = 12'000;
  const auto table = fresh<double>("table", Domain{kTable});
  const auto totals = fresh<double>("totals", Domain{kStations});
  tarn::forall(table.domain(), [=](Index k) { table(k) = k % 100; });
  for (const int kind : {0, 1, 2}) {
    const Index length = control ? 2 : kind == 2 ? 1'500'000 : 50'000, every = kind == 2 ? 20 : 1;
    tarn::forall(totals.domain(), [=](Index k) {
      std::vector<double> first(2);  // Having allocated, the iteration is suspended and not shipped.
      first[k % 2] = table(scramble(k) % kTable);
      if (k % every != 0) return;
      std::vector<double> days(length, first[k % 2]);
      const Index next = scramble(k + kStations) % kTable;
      days[0] = kind == 0   ? +table(next)
                : kind == 1 ? tarn::on(table(next), [=] { return +table(next); })
                            : tarn::lanes([](auto x) { return x + x; }, next % 100 / 2.0);
      totals(k) = ends_of(days);
    });
    const std::vector<double> got = totals.get();
    for (Index k = 0; k < kStations; k += every)
      if (got[k] != scramble(k) % kTable % 100 + scramble(k + kStations) % kTable % 100) return false;
    tarn::forall(totals.domain(), [=](Index k) { totals(k) = -1; });
  }
  return true;
}
""",
    "64M",
    threads=1,
)
