"""A table that a body allocates, and whose address it keeps in disguise, is lost if the body also leaks many blocks.

Promise: docs/guarantees.md, a body "computes what it would in a serial loop over the snapshot, or does not compile, or
fails its loop".
Cause: beyond 16,384 blocks, those to which no word plainly points are taken for leaks, and stay in the worker.
"""

# Open bug: expected to fail.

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
