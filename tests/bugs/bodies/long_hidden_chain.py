"""A long list that a body builds, whose links are all disguised, is lost.

Promise: docs/guarantees.md, a body "computes what it would in a serial loop over the snapshot, or does not compile, or
fails its loop".
Cause: it can't be told from a leak, and stays in the worker. See journal/bugs/hidden-table-among-leaks.md.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <cstdint>

#ifdef CONTROL
constexpr int kCount = 2000;
#else
constexpr int kCount = 20000;
#endif
std::uintptr_t head;

void test() {
  tarn::forall(Domain(1), [](Index) {
    for (int k = 0; k < kCount; ++k) head = ~reinterpret_cast<std::uintptr_t>(new std::uintptr_t(head));
  });
  int length = 0;
  for (std::uintptr_t link = head; link != 0; link = *reinterpret_cast<std::uintptr_t*>(~link)) ++length;
  compare("the length", length, kCount);
}
""",
)
