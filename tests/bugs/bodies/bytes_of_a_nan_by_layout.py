"""The sign of a NaN that a body has computed is the same in every layout, if the body reads it through a union."""

from _serial import holds

holds(
    r"""
void test() {
  std::vector<double> signs;
  for (const Index block : {100000, 4096, 1001}) {
    const auto cells = Domain(100000).distributed(tarn::Distribution::block, {block});
    const auto a = fresh<double>("a", cells), b = fresh<double>("b", cells), out = fresh<double>("out", cells);
    a.put(std::vector<double>(100000, NAN));
    b.put(std::vector<double>(100000, -NAN));
    tarn::forall(cells, [=](Index k) {
      const double x = 0.3 * a(k) + 0.7 * b(k);
      const union { double number; long bits; } both{x};
      out(k) = both.bits < 0;
    });
    std::ranges::copy(out.get(), std::back_inserter(signs));
  }
  compare("signs", signs, [&](Index) { return signs[0]; });
}
"""
)
