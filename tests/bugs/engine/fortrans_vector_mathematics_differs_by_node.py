"""Fortran's `exp` of a whole array has `main`'s bits in every layout, or a node refuses the loop.

gfortran calls `libmvec` for it, which has tables of its own, and picks its versions by the processor.
"""

import os
import struct
from pathlib import Path

from _bodies import account, program
from rig import SCRATCH, Cluster, must, undecided, verdict

(SCRATCH / "column.f90").write_text(
    """
subroutine column(n, x, y) bind(c)
  use iso_c_binding
  integer(c_int), value :: n
  real(c_double) :: x(n), y(n)
  y = exp(x)
end subroutine
"""
)
built = program(
    r"""
extern "C" void column(int, const double*, double*);
double element(Index k) {
  double x[8], y[8];
  for (int level = 0; level < 8; ++level) x[level] = (k + level) / 400.0;
  column(7, x + k % 2, y);
  return y[k % 7];
}
void test(const std::string&) try {
  long wrong = 0;
  for (const Index block : {4096, 7}) {
    const auto a = fresh<double>("a", Domain{4096}.distributed(tarn::Distribution::block, {block}));
    tarn::forall(a.domain(), [=](Index k) { a(k) = element(k); });
    for (Index k = 0; const double value : a.get()) wrong += value != element(k++);
  }
  std::printf("%ld differ", wrong);
} catch (const tarn::Error& error) { show(error); }
""",
    "column.f90",
)
library = Path(must("g++", "-print-file-name=libmvec.so.1").strip()).read_bytes()
digits = struct.pack("d", 2**0.5)
if digits not in library:
    undecided("the library has no such table")
cluster = Cluster(3)
said = []
for contents in library, library.replace(digits, struct.pack("d", 2**0.5 + 1e-15)):
    (SCRATCH / "libmvec.so.1").write_bytes(contents)
    said.append(cluster.run(built, env={"LD_LIBRARY_PATH": os.fspath(SCRATCH)}))
said.append(cluster.run(built, env={"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-SSE4_1"}))
if said[0].stdout != "0 differ":
    verdict(False, "with a true copy, " + account(said[0]))
verdict(
    all("mathematics library" in done.stdout or done.stdout == "0 differ" for done in said[1:]),
    f"with another table, {account(said[1])}; on an older processor, {account(said[2])}",
)
