"""main finds no EDOM in errno after a loop in which log was given negative numbers.

Promise: docs/program/loops.md, "A body gets what it would in a plain loop on the calling thread, or its loop fails",
and "A body that leaves state for the next iteration makes its loop serial". Exception flags are carried for this use.
What happens: `errno = 0; loop; if (errno == EDOM) ...` sees 0, or whatever Tarn's own system calls left.
Expected: EDOM, or an error.
How often: always.
Cause: only the program's own calls of __errno_location count as a use (worker/ambient/redirects.cpp), so what libm sets
is dropped, and caller/library/launches.cpp, run, doesn't keep the caller's errno across a parallel loop.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <cerrno>
#include <cmath>

void test() {
  const auto out = fresh<double>("out", Domain(1000));
  errno = 0;
  tarn::forall(out.domain(), [=](Index k) {
    out(k) = std::log(k - 5.5);
#ifdef CONTROL
    if (errno == ENOMEM) out(k) = 0;  // A body that names errno runs serially.
#endif
  });
  compare("errno", errno, EDOM);
}
"""
)
