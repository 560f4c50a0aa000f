"""Blocks that a body allocates, and whose addresses it keeps in disguise, are lost if there are very many of one size.

Promise: docs/guarantees.md, a body "computes what it would in a serial loop over the snapshot, or does not compile, or
fails its loop".
Cause: beyond 16,384 blocks of one size to which no word plainly points, they are taken for leaks, and stay in the worker.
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
std::uintptr_t hidden[kCount];

void test() {
  tarn::forall(Domain(1), [](Index) {
    for (int k = 0; k < kCount; ++k) hidden[k] = ~reinterpret_cast<std::uintptr_t>(new double(k));
  });
  compare("a value", *reinterpret_cast<double*>(~hidden[100]), 100);
}
""",
)
