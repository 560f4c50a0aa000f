"""The sign of a NaN that a body has computed follows the layout, if the body reads its bytes through a union.

Promise: docs/guarantees.md, "Shipping or fetching never changes the output".
Cause: the versions of a body are compiled apart, and the compiler orders the operands of + and * as it likes in each. No
header can see such a read. See journal/one-nan.md.
"""

# Open bug: expected to fail.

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
