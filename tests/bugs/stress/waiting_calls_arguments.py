"""Iterations that wait for a read, and then each ship a call with a large argument, run within --memory."""

from _shared import must_fit

must_fit(
    r"""
bool is_right(bool control) {
  constexpr Index kTable = 4'000'000, kStations = 1'500;
  const auto table = fresh<double>("table", Domain{kTable});
  tarn::forall(table.domain(), [=](Index k) { table(k) = 2; });
  return 5 * kStations == tarn::reduce(Domain{kStations}, tarn::sum, [=](Index k, const std::vector<double>& weights) {
    std::vector<double> first(k % 3 + 1);
    first[0] = table(scramble(k) % kTable);
    const Index at = scramble(k + kStations) % kTable;
    return first[0] + tarn::on(table(at), [=](const std::vector<double>& all) { return table(at) + all.back(); }, weights);
  }, std::vector(control ? 1 : 1'000'000, 1.0));
}
""",
    "256M",
    TARN_POLICY="ship",
)
