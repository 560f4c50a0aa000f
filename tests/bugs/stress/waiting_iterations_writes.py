"""A loop whose iterations each write a row, and then wait for a scattered read, runs within --memory."""

from _shared import must_fit

must_fit(
    r"""
bool is_right(bool control) {
  constexpr Index kTable = 4'000'000, kLength = 1'000;
  const Index rows = 60'000;
  const auto table = fresh<float>("table", Domain{kTable});
  const auto series = fresh<float>("series", Domain{rows, kLength});
  tarn::forall(table.domain(), [=](Index k) { table(k) = k % 100; });
  tarn::forall(Domain{rows}, [=](Index row) {
    const float early = control ? +table(scramble(row) % kTable) : 0;
    for (Index k = 0; k < kLength; ++k) series(row, k) = k;
    series(row, 0) = series(row, 1) + (control ? early : +table(scramble(row) % kTable));
  });
  return 0 == tarn::reduce(series.domain(), tarn::sum, [=](Index row, Index k) {
    return int(series(row, k) != (k > 0 ? k : 1 + scramble(row) % kTable % 100));
  });
}
""",
    "256M",
)
