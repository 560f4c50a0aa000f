"""A descriptor that a body opens on its first call, and keeps in a static, works in main and in later loops."""

import rig

(rig.SCRATCH / "table").write_text("0123456789")
program = rig.program(
    """
#include <fcntl.h>
#include <unistd.h>
#include <cstdio>
#include <tarn/tarn.hpp>
int file = -1;
int digit(int k, bool closes) {
  if (file < 0) file = open(TABLE, O_RDONLY);
  char read = '0';
  if (pread(file, &read, 1, k) != 1) return -1000;
  if (closes && k == 9) close(std::exchange(file, -1));
  return read - '0';
}
int main() {
  for (const bool closes : {true, false, true}) {
    std::printf("%ld ", long(tarn::reduce(tarn::Domain(10), tarn::sum, [=](tarn::Index k) { return digit(k, closes); })));
    if (file >= 0) std::printf("%d ", digit(7, false));
  }
  std::printf("%d", file);
}
""",
    f'-DTABLE="{rig.SCRATCH}/table"',
)
done = rig.Cluster(3).run(program)
rig.verdict(done.stdout == "45 45 7 45 -1", f"the sums and the descriptor: {done.stdout}")
