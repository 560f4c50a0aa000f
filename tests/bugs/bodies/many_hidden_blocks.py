"""A table of disguised pointers to very many blocks that a body has allocated is whole in main."""

from _serial import check

check(
    r"""
#include <cstdint>

#ifdef CONTROL
constexpr int kCount = 2000;
#else
constexpr int kCount = 20000;
#endif
std::uintptr_t hidden[kCount];

void test() {
  tarn::forall(Domain(1), [](Index) {
    for (int k = 0; k < kCount; ++k) hidden[k] = ~reinterpret_cast<std::uintptr_t>(new double(k));
  });
  compare("a value", *reinterpret_cast<double*>(~hidden[100]), 100);
}
""",
)
