"""With `-fdefault-integer-8` too, a body that reads the command line gets `main`'s, or its loop fails."""

import rig

(rig.SCRATCH / "model.f90").write_text(
    """
call compare()
end
real(c_double) function factor() bind(c)
  use iso_c_binding
  character(20) :: text
  integer :: status
  factor = 1
  call get_command_argument(1, text, status=status)
  if (status == 0) read(text, *) factor
end function
"""
)
SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
extern "C" double factor();
extern "C" void compare_() {
  try {
    std::printf("%g %g", factor(), tarn::collect(tarn::Domain(4), [](tarn::Index) { return factor(); })[0]);
  } catch (const tarn::Error&) {
    std::printf("refused");
  }
}
"""
cluster = rig.Cluster()
control, long = (
    cluster.run(rig.program(SOURCE, "model.f90", flag), "2.5").stdout
    for flag in ("-O2", "-fdefault-integer-8")
)
if control not in ("refused", "2.5 2.5") or not long:
    rig.undecided(f"the control gave {control!r}, and the other {long!r}")
rig.verdict(long in ("refused", "2.5 2.5"), f"in main and in a body: {long}")
