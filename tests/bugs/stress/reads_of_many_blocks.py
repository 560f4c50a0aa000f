"""A loop that reads millions of blocks of a 30 TB array keeps within memory."""

from _shared import must_fit

must_fit(
    r"""
bool is_right(bool control) {
  constexpr Index kLevels = 32, kSide = 350'000;
  const auto field = fresh<double>("field", Domain{kLevels, kSide, kSide});
  const Index lookups = control ? 1000 : 4'000'000;
  return lookups == tarn::reduce(Domain{lookups}, tarn::sum, [=](Index k) {
    return 1 + field(scramble(3 * k) % kLevels, scramble(3 * k + 1) % kSide, scramble(3 * k + 2) % kSide);
  });
}
""",
    "64M",
    limit=200,
)
