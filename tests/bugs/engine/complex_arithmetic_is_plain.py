"""With Tarn's plugin, complex arithmetic has the bits that plain g++ gives it, in each type and at each level of optimisation."""

from rig import SCRATCH, TARN, must, verdict

(SCRATCH / "complex.cpp").write_text(
    r"""
#include <complex>
#include <cstdio>
template <class T> void show(std::complex<T> z) {
  for (const long double part : {z.real(), z.imag()}) std::isnan(part) ? std::puts("nan") : std::printf("%La\n", part);
}
template <class T> void test() {
  const volatile T parts[] = {0, T(-0.3), T(7.1), T(1e30), INFINITY, NAN};
  for (const T a : parts) for (const T b : parts) for (const T c : parts) for (const T d : parts) {
    std::complex<T> x(a, b), y(c, d);
    show(x * y), show(x / y), show(x * std::complex<T>(0, 1)), show(y /= x), show(x *= x);
  }
}
int main() { test<float>(), test<double>(), test<long double>(); }
"""
)
must("g++", "-O2", "-ffp-contract=off", "complex.cpp", "-o", "plain")
wanted, wrong = must("./plain"), []
for level in "-O0", "-O3":
    must(TARN, "c++", level, "-fchecking", "complex.cpp", "-o", "ours")
    if must("./ours") != wanted:
        wrong.append(level)
verdict(bool(wanted) and not wrong, f"the levels that differ from plain g++: {wrong}")
