"""What a body writes to a descriptor that main opened is lost, and the loop succeeds.

Promise: docs/program/loops.md, a loop "fails if a body uses ... a descriptor that `main` opened".
What happens: each iteration writes its record with pwrite. The file stays empty. The number means something else in
a worker, where it may be one of Tarn's own connections. write, dprintf, lseek and fstat are not noticed either.
Expected: an error, as for read and pread.
How often: always.
Cause: worker/ambient/redirects.cpp, redirect_own_modules, checks only read and pread.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <fcntl.h>
#include <unistd.h>

void test() {
  const int file = open("series.bin", O_RDWR | O_CREAT | O_TRUNC, 0644);
  const auto write_record = [=](Index k) {
    const double value = 0.5 * k;
    [[maybe_unused]] const auto written = pwrite(file, &value, sizeof value, k * sizeof value);
  };
#ifdef CONTROL
  for (Index k = 0; k < 1200; ++k) write_record(k);
#else
  tarn::forall(Domain(1200), write_record);
#endif
  compare("bytes in the file", lseek(file, 0, SEEK_END), 9600);
}
"""
)
