"""A reduction with the user's operator keeps within memory, though its iterations end in different sweeps of a table on disk."""

from _shared import must_fit

must_fit(
    r"""
struct Counts { Word bin[16]; };
bool is_right(bool control) {
  constexpr Index kTable = 18'000'000;
  const Index lookups = control ? 1000 : 10'000'000;
  const auto table = fresh<Word>("table", Domain{kTable}.distributed(tarn::Distribution::block, {1 << 17}));
  tarn::forall(table.domain(), [=](Index k) { table(k) = k % 100; });
  // A few iterations make more lookups, in a part that some nodes have none of.
  const auto bin = [=](auto read, Index k) {
    Word word = read(Index(scramble(k) % kTable));
    for (int n = 1; n < 4 && k % 64 == 0; ++n) word = read(Index(scramble(k + word + n) % (kTable / 4)));
    return word % 16;
  };
  const auto add = [](Counts a, Counts b) {
    for (int k = 0; k < 16; ++k) a.bin[k] += b.bin[k];
    return a;
  };
  const Counts counts = tarn::reduce(Domain{lookups}, add, [=](Index k) {
    Counts one{};
    one.bin[bin([&](Index at) -> Word { return table(at); }, k)] = 1;
    return one;
  });
  Counts expected{};
  for (Index k = 0; k < lookups; ++k) ++expected.bin[bin([](Index at) -> Word { return at % 100; }, k)];
  return std::ranges::equal(counts.bin, expected.bin);
}
""",
    "64M",
    limit=200,
)
