"""Every NaN that a body computes is NAN, and any counts as positive. One that it copies keeps its bits, as does what `main` stores."""

from _serial import holds

holds(
    r"""
#include <complex>

struct Inner { char code[3]; float wind[2]; };
struct Report {
  long bits;
  Inner inner;
  std::optional<double> maybe;
  std::complex<double> wave;
  std::array<double, 2> pair;
};

void all_nan(const char* what, const auto& values) { compare(what, values, [](Index) { return NAN; }); }
void check(const char* what, const Report& r) {
  all_nan(what, std::vector<double>{r.inner.wind[1], *r.maybe, r.wave.imag(), r.pair[1]});
  compare(what, std::vector{r.bits}, [](Index) { return -5; });
}

void test() {
  const double odd = std::bit_cast<double>(-5L);
  const auto cells = Domain(3000).distributed(tarn::Distribution::block, {777});
  const auto in = fresh<double>("in", cells), out = fresh<double>("out", cells);
  in.put(std::vector(3000, odd));
  in(0) = odd;
  compare("main's writes", in.get(), [=](Index) { return odd; });

  tarn::forall(cells, [=](Index k) { out(k) = in(k); });
  const auto all_odd = [=](const char* what, const auto& values) { compare(what, values, [=](Index) { return odd; }); };
  all_odd("own copies", out.get());
  tarn::forall(cells, [=](Index k) { out(k) = in(k) * 2; });
  all_nan("own elements", out.get());
  tarn::forall(cells, [=](Index k) { out(k * 7 % 3000) = in(k); });
  all_odd("scattered copies", out.get());
  tarn::forall(cells, [=](Index k) { out(k) = k % 2 ? std::log(-1.0 - k) : std::sin(in(k)); });
  all_nan("functions", out.get());
  tarn::stencil(out, tarn::Stencil<1>(1, {tarn::Edge::wrap}, 3), [](auto, auto u) { return u(1); }, in);
  all_odd("a stencil's copies", out.get());
  all_odd("collected copies", tarn::collect(cells, [=](Index k) { return +in(k); }));
  all_odd("a call's copy", std::vector{tarn::on(in(0), [=] { return +in(0); })});
  tarn::forall(cells, [=](Index k) { out(k * 7 % 3000) = in(k) * 2; });
  all_nan("scattered elements", out.get());
  for (const Index stride : {1, 7}) {
    out.put(std::vector(3000, 1.0));
    tarn::forall(cells, [=](Index k) { out(k * stride % 3000) += in(k); });
    all_nan("increments", out.get());
  }
  out.put(std::vector(3000, 1.0));
  tarn::forall(cells, [=](Index k) { out(k) += in(k); });
  all_nan("own increments", out.get());
  for (const Index stride : {1, 7}) {
    out.put(std::vector(3000, odd));
    tarn::forall(cells, [=](Index k) { out(k * stride % 3000) += 1; });
    all_nan("increments of a NaN", out.get());
    out.put(std::vector<double>(3000, INFINITY));
    tarn::forall(cells, [=](Index k) { out(k * stride % 3000) -= INFINITY; });
    all_nan("opposite infinities", out.get());
  }
  tarn::forall(cells, [=](Index k) {
    const double x = in(k);
    out(k) = std::copysign(1.0, x) + copysign(1, in(k)) + std::copysign(1.F, float(x)) + copysignf(1, x) +
             std::copysign(1, x) + std::copysign(1.L, x) - std::signbit(x) - std::signbit(float(x));
  });
  compare("signs", out.get(), [](Index) { return 6; });

  const auto narrow = fresh<float>("narrow", cells);
  tarn::stencil(std::tuple(out, narrow), tarn::Stencil<1>(1, {tarn::Edge::wrap}, 3),
                [](auto, auto, auto u) { return std::tuple(u(0) * 2, u(1) + 1); }, in);
  all_nan("a stencil", out.get());
  all_nan("its second array", narrow.get());

  const auto read = [=](Index k) { return +in(k); };
  const auto [most, where, total] = tarn::reduce(cells, std::tuple(tarn::max, tarn::minloc, std::plus()), read);
  all_nan("reductions", std::vector{most, where.value, total});
  tarn::reduce(Domain(3000, 2), tarn::along(out, 1), tarn::max, [=](Index k, Index) { return +in(k); });
  all_nan("along an axis", out.get());

  const auto report = [=](Index k) {
    const double x = in(k) * 2;
    return Report{-5, {"", {0, float(x)}}, x, {0, x}, {0, x}};
  };
  check("collect", tarn::collect(cells, report).back());
  const auto either = tarn::collect(cells, [=](Index k) { return std::variant<long, double>(in(k) * 2); });
  all_nan("a variant", std::vector{std::get<double>(either.back())});
  const auto inner = tarn::on(in(0), [=] { return std::vector{report(0).inner}; });
  all_nan("on", std::vector{inner[0].wind[1]});
}
"""
)
