"""Fortran's ieee_get_flag in a body sees what main and earlier iterations raised, as in a plain loop."""

from _serial import check
from rig import SCRATCH

(SCRATCH / "physics.F90").write_text(
    """
module physics
  use iso_c_binding
  use ieee_arithmetic
contains
  integer(c_int) function has_blown_up(step) bind(c)
    integer(c_int), value :: step
    real(c_double), volatile :: rate
    logical :: raised
#ifdef CONTROL
    call ieee_set_flag(ieee_divide_by_zero, .false.)
#endif
    rate = step - 3
    rate = 1 / rate
    call ieee_get_flag(ieee_divide_by_zero, raised)
    has_blown_up = merge(1, 0, raised)
  end function
  subroutine clear() bind(c)
    call ieee_set_flag(ieee_divide_by_zero, .false.)
  end subroutine
end module
"""
)
check(
    r"""
extern "C" int has_blown_up(int step);
extern "C" void clear();
void test() {
  const auto line = Domain(40).distributed(tarn::Distribution::block, {4});
  clear();
  const auto got = tarn::collect(line, [](Index k) { return has_blown_up(k); });
  clear();
  compare("the flags", got, [](Index k) { return has_blown_up(k); });
}
""",
    "physics.F90",
)
