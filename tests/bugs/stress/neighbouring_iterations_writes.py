"""A loop in which 2,000 neighbouring iterations each write a long row runs within --memory."""

from _shared import must_fit

must_fit(
    r"""
bool is_right(bool control) {
  constexpr Index kStations = 1'000'000, kActive = 2'000;
  const Index length = control ? 5'000 : 20'000, apart = control ? kStations / kActive : 1;
  const auto series = fresh<float>("series", Domain{kActive, length});
  tarn::forall(Domain{kStations}, [=](Index station) {
    if (station % apart != 0 || station / apart >= kActive) return;
    for (Index k = 0; k < length; ++k) series(station / apart, k) = k % 7;
  });
  return 0 == tarn::reduce(series.domain(), tarn::sum, [=](Index row, Index k) { return int(series(row, k) != k % 7); });
}
""",
    "256M",
)
