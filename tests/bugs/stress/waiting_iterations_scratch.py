"""A body with 200 KB of scratch space and one scattered read runs within --memory."""

from _shared import must_fit

must_fit(
    r"""
bool is_right(bool control) {
  constexpr Index kTable = 4'000'000, kStations = 120'000, kDays = 25'000;
  const auto table = fresh<double>("table", Domain{kTable});
  const auto totals = fresh<double>("totals", Domain{kStations});
  tarn::forall(table.domain(), [=](Index k) { table(k) = k % 100; });
  tarn::forall(totals.domain(), [=](Index k) {
    const double early = control ? +table(scramble(k) % kTable) : 0;
    std::vector<double> days(kDays, 1.0);
    days[k % kDays] = control ? early : +table(scramble(k) % kTable);
    double total = 0;
    for (const double day : days) total += day;
    totals(k) = total;
  });
  const std::vector<double> got = totals.get();
  for (Index k = 0; k < kStations; ++k)
    if (got[k] != kDays - 1 + scramble(k) % kTable % 100) return false;
  return true;
}
""",
    "256M",
)
