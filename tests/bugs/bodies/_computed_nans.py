"""A program that computes NaNs in each kind of body, and looks at their bytes in each way."""

SOURCE = r"""
#include <charconv>
#include <complex>

constexpr long kStandard = 0x7ff8'0000'0000'0000, kOwn = -12345;  // Both are NaNs.

long bits_of(double x) {
  const union { double number; long bits; } both{x};
  return both.bits;
}
[[gnu::noinline]] long bits_at(const double* x) {
  unsigned long bits = 0;
  for (int k = 0; k < 8; ++k) bits |= 0ul + reinterpret_cast<const unsigned char*>(x)[k] << 8 * k;
  return bits;
}
class Boxed {
 public:
  constexpr explicit Boxed(double x) : x(x) {}
  double x;
};

void in_blocks_of(Index block) {
  const Index size = 20000;
  const auto cells = Domain(size).distributed(tarn::Distribution::block, {block});
  const auto a = fresh<double>("a", cells), b = fresh<double>("b", cells), out = fresh<double>("out", cells);
  a.put(std::vector<double>(size, std::nan("7")));
  b.put(std::vector<double>(size, std::bit_cast<double>(kOwn)));
  const auto everywhere = [&]<class Holds>(const char* what, Holds) {
    tarn::forall(cells, [=](Index k) { out(k) = Holds()(a(k), b(k)); });
    compare(what, out.get(), [](Index) { return 1; });
    tarn::stencil(out, tarn::Stencil<1>(0, {}), [=](auto, auto x, auto y) { return Holds()(x(0), y(0)); }, a, b);
    compare(what, out.get(), [](Index) { return 1; });
  };
  everywhere("a union", [](double x, double y) { return bits_of(0.3 * x + 0.7 * y) == kStandard; });
  everywhere("a choice", [](double x, double y) {
    return bits_of(std::isnan(y) ? x * y : y) == kStandard && bits_of(x > 0 ? x - y : y) == kOwn;
  });
  everywhere("a constant", [](double x, double y) {
    const double masked = x > 0 ? y : NAN;
    return bits_of(-masked) == kStandard;
  });
  everywhere("a factor of one", [](double x, double y) { return bits_of(y * (x > 0 ? 2 : 1)) == kStandard; });
  everywhere("other ways", [](double x, double y) {
    const double sum = x + y;
    const union { float number; int bits; } narrow{float(x) * float(y)};
    char text[8];
    return bits_at(&sum) == kStandard && bits_at(&y) == kOwn && narrow.bits == 0x7fc0'0000 &&
           std::hash<double>()(y * x) == std::hash<double>()(NAN) && std::to_chars(text, text + 8, -x + y).ptr == text + 3 &&
           bits_of((std::complex(x + y, -y) * std::complex(y * x, 2.0)).imag()) == kStandard && bits_of(1.5L * x + y) == kStandard;
  });
  compare("a reduction", tarn::reduce(cells, tarn::sum, [=](Index k) { return long{bits_of(a(k) * b(k)) == kStandard}; }), size);
  compare("a class", bits_of(tarn::on(a(0), [=] { return Boxed(a(0) + b(0)); }).x) == kStandard, 1);

  // The second sweep looks at what the first has computed.
  const auto plane = fresh<double>("plane", Domain(40, 500).distributed(tarn::Distribution::block, {20, block / 40}));
  plane.put(std::vector<double>(size, std::bit_cast<double>(kOwn)));
  tarn::stencil(plane, tarn::Stencil<2>(1, {tarn::Edge::wrap, tarn::Edge::wrap}, 2),
                [](auto u) { return bits_of(u(0, 1)) == kOwn ? u(1, 0) + u(0, -1) : bits_of(u(0, 1)) == kStandard; });
  compare("sweeps", plane.get(), [](Index) { return 1; });
  const auto floats = fresh<float>("floats", cells);
  floats.put(std::vector<float>(size, std::nanf("7")));
  tarn::stencil(floats, tarn::Stencil<1>(1, {tarn::Edge::wrap}, 2), [weight = float(block)](auto u) {
    const union { float number; int bits; } seen{u(1)};
    return seen.bits == 0x7fc0'0007 ? weight * u(-1) : seen.bits == 0x7fc0'0000;
  });
  compare("sweeps of floats", floats.get(), [](Index) { return 1; });
}

void test() {
  for (const Index block : {20000, 4096, 1001}) in_blocks_of(block);
}
"""
