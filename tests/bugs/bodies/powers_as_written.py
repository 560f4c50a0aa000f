"""pow multiplies or divides just where its exponent is a constant as written, in a body as in main."""

from _serial import holds

holds(
    r"""
#include <cmath>

double (*volatile library)(double, double) = pow;
float (*volatile float_library)(float, float) = powf;
double helper(double x, int n) { return std::pow(x, n); }
constexpr double kMillion = std::pow(1000.0, 2), kThousand = std::pow(10, 3);
static_assert(kMillion == 1e6 && kThousand == 1e3);

#define EXPECT(call, plain)                                                                     \
  {                                                                                             \
    const auto want = [&](Index k) -> double { const double x = v[k]; return plain; };          \
    const auto in_main = [&](Index k) -> double { const auto a = [&](Index) { return v[k]; }; return call; }; \
    tarn::forall(a.domain(), [=](Index k) { out(k) = call; });                                  \
    const std::vector<double> got = out.get();                                                  \
    compare(#call, got, want);                                                                  \
    compare(#call " in main", got, in_main);                                                    \
  }

void test() {
  constexpr Index n = 30000;
  const auto a = fresh<double>("a", Domain(n)), out = fresh<double>("out", Domain(n));
  std::vector<double> v(n);
  for (Index k = 0; k < n; ++k) v[k] = 1 + 0.00137 * k;
  a.put(v);
  int two = 2;
  EXPECT(std::pow(a(k), 2), x * x)
  EXPECT(pow(a(k), -1.0), 1 / x)
  EXPECT(std::pow(float(a(k)), 2.F), float(x) * float(x))
  EXPECT(std::pow(a(k), two), library(x, 2))
  EXPECT(std::pow(float(a(k)), float(two)), float_library(x, 2))
  EXPECT(helper(a(k), -1), library(x, -1))
}
""",
)
