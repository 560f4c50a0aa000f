"""A power has the same bits in every version of a body: a product if the exponent is written as 2, and else the library's."""

from _serial import holds

holds(
    r"""
#include <cmath>

[[gnu::noipa]] double library_power(double x, double y) { return std::pow(x, y); }
double raised(double x, int n) { return std::pow(x, n); }

void test() {
  constexpr Index n = 60000;
  const auto x = [](Index k) { return 1 + 0.00137 * k; };
  const auto in = fresh<double>("in", Domain(n));
  tarn::forall(in.domain(), [=](Index k) { in(k) = x(k); });
  const auto check = [&](const char* what, auto function, auto want) {
    const auto wanted = [&](Index k) { return want(x(k)); };
    compare(what, tarn::collect(in.domain(), [=](Index k) { return function(in(k)); }), wanted);
    compare(what, tarn::collect(in.domain(), [=](Index k) { return function(in(k * 7919 % n)); }),
            [&](Index k) { return wanted(k * 7919 % n); });
    compare(what, tarn::collect(in.domain(), [=](Index k) { return tarn::on(in(k), [=] { return function(in(k)); }); }), wanted);
    const auto swept = fresh<double>("swept", in.domain());
    tarn::stencil(swept, tarn::Stencil<1>(1, {tarn::Edge::clamp}, 1), [=](auto, auto v) { return function(v(0)); }, in);
    compare(what, swept.get(), wanted);
  };
  const auto square = [](double v) { return v * v; };
  check("2", [](double v) { return std::pow(v, 2); }, square);
  check("2.0 through a helper", [](double v) { return raised(v, 2.0); }, square);
  check("-1", [](double v) { return std::pow(v, -1); }, [](double v) { return 1 / v; });
  check("an unrolled loop", [](double v) {
    double total = 0;
    for (int power = 1; power < 3; ++power) total = std::pow(v, power) - total * 0.5;
    return total;
  }, [](double v) { return library_power(v, 2) - v * 0.5; });
}
"""
)
