"""A body reads a Fortran file in the byte order that GFORTRAN_CONVERT_UNIT gives main."""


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
