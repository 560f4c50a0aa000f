"""`pow` with an exponent that turns out to be 2 or -1 gives the C library's result. One that is written so multiplies or divides."""

from _compilers import prints_done

prints_done(
    r"""
#include <dlfcn.h>
#include <complex>
#include <set>
volatile double two = 2;
volatile int minus_one = -1;
namespace own { double pow(double, int) { return 7; } }
#define EXPECT(...) if (!(__VA_ARGS__)) wrong.insert(__LINE__)
void test(const std::string&) {
  const auto plain = std::bit_cast<double (*)(double, double)>(dlsym(RTLD_DEFAULT, "pow"));
  const auto plain_float = std::bit_cast<float (*)(float, float)>(dlsym(RTLD_DEFAULT, "powf"));
  const auto a = fresh<double>("a", Domain{100000});
  tarn::forall(a.domain(), [=](Index k) { a(k) = k * 0.7; });
  const auto squares = tarn::collect(a.domain(), [=](Index k) { return std::pow(a(k), 2); });
  const auto inverses = tarn::collect(a.domain(), [=](Index k) { return pow(a(k), -1.0); });
  const auto powers = tarn::collect(a.domain(), [=, y = +two](Index k) { return std::pow(a(k), y); });
  std::set<int> wrong;
  for (int k = 0; k < 100000; ++k) {
    const double x = k * 0.7;
    const float narrow = x;
    EXPECT(std::pow(x, two) == plain(x, 2) && powers[k] == plain(x, 2));
    EXPECT(std::pow(x, minus_one) == plain(x, -1));
    EXPECT(std::pow(narrow, float(two)) == plain_float(narrow, 2));
#ifndef __OPTIMIZE__
    EXPECT(std::pow(x, 2) == plain(x, 2) && squares[k] == plain(x, 2));
#else
    EXPECT(std::pow(x, 2) == x * x && pow(x, 2.0) == x * x && squares[k] == x * x);
    EXPECT(std::pow(x, -1) == 1 / x && inverses[k] == 1 / x);
    EXPECT(std::pow(narrow, 2.F) == narrow * narrow && std::pow(narrow, 2) == double(narrow) * narrow);
    EXPECT(std::pow(-k, 2) == double(k) * k && std::pow(~0U - k, 2) == double(~0U - k) * (~0U - k));
#endif
    EXPECT(std::pow(x, ~0U) == plain(x, ~0U) && own::pow(x, 2) == 7);
    EXPECT(std::pow(std::complex<float>(0, k % 9), 2).real() == -(k % 9) * (k % 9));
  }
  for (const int line : wrong) std::printf("line %d; ", line);
  std::printf("done");
}
"""
)
