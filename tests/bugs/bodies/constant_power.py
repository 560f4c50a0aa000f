"""pow of literals is a constant expression within a function too."""

from _serial import holds

holds(
    r"""
#include <cmath>

void test() {
  const auto body = [](Index) {
    constexpr double kWhole = std::pow(10, 3), kReal = std::pow(4.0, 1.5);
    constexpr float kSingle = std::pow(2.F, 2.F);
    return kWhole + kReal + kSingle;
  };
  compare("their sum", tarn::reduce(Domain(1), tarn::sum, body), 1012);
}
"""
)
