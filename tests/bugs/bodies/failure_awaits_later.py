"""A loop whose first iteration throws ends, even if a later iteration doesn't."""

from _serial import check

check(
    r"""
void test() {
  constexpr Index n = 300000, kSea = -1;
  const auto next = fresh<Index>("next", Domain(n)), length = fresh<Index>("length", Domain(n));
  tarn::forall(next.domain(), [=](Index k) { next(k) = k == 0 ? -9999 : kSea; });
#ifndef CONTROL
  next(n - 1) = n - 2;
  next(n - 2) = n - 1;
#endif
  try {
    tarn::forall(next.domain(), [=](Index k) {
      Index steps = 0;
      for (Index at = k; at != kSea; at = next(at)) ++steps;
      length(k) = steps;
    });
  } catch (const tarn::Error& error) {
    compare("it names index 0", std::strstr(error.what(), "at index (0)") != nullptr, true);
  }
}
""",
    limit=25,
)
