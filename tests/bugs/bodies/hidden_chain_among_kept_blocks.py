"""A long list whose links are all disguised is lost, if its blocks lie among others that the body keeps.

Promise: docs/guarantees.md, a body "computes what it would in a serial loop over the snapshot, or does not compile, or
fails its loop".
Cause: it can't be told from a leak, and its pages can't be made to fault. See journal/bugs/abandoned-blocks-dangle.md.
"""

# Open bug: expected to fail.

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
)
