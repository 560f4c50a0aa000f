"""Blocks that only disguised pointers lead to are whole in main, also among others of their size that a body keeps."""

from _serial import check

check(
    r"""
#include <cstdint>
#include <list>

#ifdef CONTROL
constexpr int kCount = 2000;
#else
constexpr int kCount = 100000;
#endif
std::uintptr_t head;
std::list<Index> kept;

void test() {
  tarn::forall(Domain(1), [](Index) {
    for (int k = 0; k < kCount; ++k) {
      head = ~reinterpret_cast<std::uintptr_t>(new std::uintptr_t[3]{head});
      if (k % 50 == 0) kept.push_back(k);
    }
  });
  int length = 0;
  for (std::uintptr_t link = head; link != 0; link = *reinterpret_cast<std::uintptr_t*>(~link)) ++length;
  compare("the length", length, kCount);
}
""",
    may_refuse=False,
)
