"""A reduction with the user's operator, over 40 million scattered reads, runs within --memory."""

from _shared import must_fit

must_fit(
    r"""
struct Counts { Word bin[16]; };

bool is_right(bool control) {
  constexpr Index kTable = 4'000'000, kLookups = 40'000'000;
  const auto table = fresh<Word>("table", Domain{kTable});
  tarn::forall(table.domain(), [=](Index k) { table(k) = k % 100; });
  const auto place = [=](Index k) { return control ? k / 10 : Index(scramble(k) % kTable); };
  const auto add = [](Counts a, Counts b) {
    for (int k = 0; k < 16; ++k) a.bin[k] += b.bin[k];
    return a;
  };
  const Counts counts = tarn::reduce(Domain{kLookups}, add, [=](Index k) {
    Counts one{};
    one.bin[table(place(k)) % 16] = 1;
    return one;
  });
  Counts expected{};
  for (Index k = 0; k < kLookups; ++k) ++expected.bin[place(k) % 100 % 16];
  return std::ranges::equal(counts.bin, expected.bin);
}
""",
    "512M",
)
