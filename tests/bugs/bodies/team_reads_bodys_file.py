"""An OpenMP team may read a file that its body opened, in every loop of a program and not only the first."""

from _serial import check

check(
    r"""
#include <fcntl.h>
#include <omp.h>
#include <unistd.h>
long bytes_read() {
  const int file = open("/dev/zero", O_RDONLY);
  long total = 0;
#pragma omp parallel for reduction(+ : total) num_threads(4)
  for (int j = 0; j < 8; ++j) {
    char part[4];
    total += pread(file, part, 4, 4 * j);
  }
  close(file);
  return total;
}
void test() {
#ifdef CONTROL
  constexpr int loops = 1;
#else
  constexpr int loops = 3;
#endif
  const auto out = fresh<double>("out", Domain(60));
  for (int loop = 0; loop < loops; ++loop) {
    tarn::forall(out.domain(), [=](Index k) { out(k) = bytes_read(); });
    compare("bytes", out.get(), [](Index) { return 32.0; });
  }
}
""",
    "-fopenmp",
    may_refuse=False,
    threads=2,
    env={"OMP_NUM_THREADS": "4"},
)
