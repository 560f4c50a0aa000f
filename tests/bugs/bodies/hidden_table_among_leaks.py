"""A table that a body allocates, and whose address it keeps in disguise, comes back though the body leaks many blocks."""

from _serial import check

check(
    r"""
#include <cstdint>
#include <cstdlib>

std::uintptr_t hidden;
double* co2() { return reinterpret_cast<double*>(~hidden); }

void test() {
  tarn::forall(Domain(1), [](Index) {
#ifndef CONTROL
    for (int k = 0; k < 20000; ++k) [[maybe_unused]] void* volatile leak = std::malloc(16);
#endif
    hidden = ~reinterpret_cast<std::uintptr_t>(new double[251]);
    for (int k = 0; k < 251; ++k) co2()[k] = 280 + k;
  });
  compare("co2", co2()[100], 380);
}
""",
)
