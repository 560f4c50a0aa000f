"""A mode that Fortran sets in a body lasts, as in a plain loop, also if only its module uses ieee_arithmetic."""

from _serial import check
from rig import SCRATCH

(SCRATCH / "physics.F90").write_text(
    """
module physics
  use iso_c_binding
  use ieee_arithmetic
contains
  real(c_double) function decayed(step) bind(c)
    integer(c_int), value :: step
    real(c_double), volatile :: tracer
    if (step == 0) call ieee_set_underflow_mode(gradual=.false.)
    tracer = 1d-300
    decayed = tracer / 1d10
  end function
end module
#ifdef CONTROL
subroutine never_called(x)
  use ieee_arithmetic
  real :: x
  if (ieee_is_nan(x)) x = 0
end subroutine
#endif
"""
)
check(
    r"""
extern "C" double decayed(int step);
void test() {
  const auto line = Domain(40).distributed(tarn::Distribution::block, {4});
  const auto got = tarn::collect(line, [](Index k) { return decayed(k); });
  const double afterwards = decayed(1);
  compare("the values", got, [](Index k) { return decayed(k); });
  compare("main's next call", afterwards, decayed(1));
}
""",
    "physics.F90",
)
