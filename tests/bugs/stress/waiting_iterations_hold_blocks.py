"""A rare iteration that waits for a read keeps its whole block of results in memory, but only so many blocks are kept."""

from _shared import must_fit

must_fit(
    r"""
bool is_right(bool control) {
  constexpr Index kTable = 16'000'000, kBlock = 1 << 17;
  const Index size = (control ? 10 : 1'200) * kBlock;
  const auto table = fresh<double>("table", Domain{kTable});
  const auto field = fresh<double>("field", Domain{size}.distributed(tarn::Distribution::block, {kBlock}));
  tarn::forall(table.domain(), [=](Index k) { table(k) = 2; });
  tarn::forall(field.domain(), [=](Index k) {
    field(k) = k % kBlock == 5 ? +std::vector<double>(1, table(scramble(k) % kTable))[0] : 1.0;
  });
  return tarn::reduce(field.domain(), tarn::sum, [=](Index k) { return +field(k); }) == size + size / kBlock;
}
""",
    "64M",
    threads=1,
)
