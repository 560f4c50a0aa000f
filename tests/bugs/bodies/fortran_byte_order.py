"""A body reads a big-endian Fortran file with its bytes swapped, although main reads it rightly.

Promise: docs/program/loops.md, a body may read files by absolute path, and its loop fails if it depends on an
environment variable that is set; docs/internals/globals.md, of libgfortran's state, "The calls that would show it are refused".
What happens: GFORTRAN_CONVERT_UNIT=big_endian is set, as is usual for old models' tables. libgfortran reads it when it
is loaded, which no body sees, and a worker's environment lacks it. The table's 1.0 becomes 3e-319, and the loop succeeds.
Expected: the table's values, or an error.
How often: always.
Cause: libgfortran is Kind::kRuntime (worker/globals/objects.cpp), so its options stay behind, and nothing passes on or
compares GFORTRAN_ variables, or what a Fortran main program sets with -fconvert.
"""

# Open bug: expected to fail.

import struct

from _serial import check
from rig import SCRATCH

(SCRATCH / "data").mkdir()
(SCRATCH / "data/table.bin").write_bytes(struct.pack(">4d", 1, 2, 3, 4))
(SCRATCH / "table.F90").write_text(
    f"""
real(c_double) function entry_of(k) bind(c)
  use iso_c_binding
  integer(c_int), value :: k
  integer :: unit
  open(newunit=unit, access='stream', form='unformatted', action='read', status='old', &
#ifdef CONTROL
       convert='big_endian', &
#endif
       file='{SCRATCH}/data/table.bin')
  read(unit, pos=1 + 8 * k) entry_of
  close(unit)
end function
"""
)

check(
    r"""
extern "C" double entry_of(int);

void test() {
  compare("in main", entry_of(2), 3);
  const auto out = fresh<double>("out", Domain(1));
  tarn::forall(out.domain(), [=](Index k) { out(k) = entry_of(k); });
  compare("in a body", out(0), 1);
}
""",
    "-ffree-line-length-none",
    "table.F90",
    env={"GFORTRAN_CONVERT_UNIT": "big_endian"},
)
