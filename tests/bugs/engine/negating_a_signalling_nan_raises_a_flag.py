"""Changing or reading the sign of a signalling NaN raises no flag, as in a program without Tarn."""

from _compilers import prints_done

prints_done(
    r"""
#include <limits>
template <class Real> Real in[64];
template <class Real> Real out[64];
template <class Real>
[[gnu::noinline]] void apply(auto operation) {
  for (int k = 0; k < 64; ++k) out<Real>[k] = operation(in<Real>[k]);
}
template <class Real>
void check(const char* what, auto operation, Real of_nan, Real of_two, Real of_infinity) {
  using Limits = std::numeric_limits<Real>;
  for (int k = 0; k < 64; ++k) in<Real>[k] = k == 1 ? 2 : k == 2 ? Limits::infinity() : Limits::signaling_NaN();
  std::feclearexcept(FE_ALL_EXCEPT);
  apply<Real>(operation);
  if (std::fetestexcept(FE_INVALID)) std::printf("%s of %zu bytes raises; ", what, sizeof(Real));
  if (std::memcmp(out<Real>, &of_nan, std::min(sizeof(Real), 10UL)) != 0 || out<Real>[1] != of_two || out<Real>[2] != of_infinity)
    std::printf("%s of %zu bytes is wrong; ", what, sizeof(Real));
}
template <class Real>
void check_all() {
  check<Real>("minus", [](Real x) { return -x; }, NAN, -2, -INFINITY);
  check<Real>("fabs", [](Real x) { return std::fabs(x); }, NAN, 2, INFINITY);
  check<Real>("copysign", [](Real x) { return std::copysign(x, -in<Real>[1]); }, NAN, -2, -INFINITY);
  check<Real>("its sign", [](Real x) { return std::copysign(Real(3), -x); }, 3, -3, -3);
  check<Real>("signbit", [](Real x) { return std::signbit(-x); }, 0, 1, 1);
}
volatile double given = std::numeric_limits<double>::signaling_NaN(), negated;
void test(const std::string&) {
  std::feclearexcept(FE_ALL_EXCEPT);
  negated = -given;
  if (std::fetestexcept(FE_INVALID)) std::printf("a lone minus raises; ");
  check_all<float>(), check_all<double>(), check_all<long double>();
  std::printf("done");
}
"""
)
