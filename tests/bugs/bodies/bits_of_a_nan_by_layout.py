"""The sign of a NaN that a body has computed is the same in every layout, if the body reads its bits."""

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
    tarn::forall(cells, [=](Index k) { out(k) = std::bit_cast<long>(0.3 * a(k) + 0.7 * b(k)) < 0; });
    std::ranges::copy(out.get(), std::back_inserter(signs));
  }
  compare("signs", signs, [&](Index) { return signs[0]; });
}
"""
)
