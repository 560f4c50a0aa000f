"""Fortran may hand an internal procedure to a solver, as in `root(residual, ...)`, in a body as in a plain loop."""

from _serial import check
from rig import SCRATCH

(SCRATCH / "physics.F90").write_text(
    """
module solvers
contains
  real(8) function integral(f)
    interface
      real(8) function f(t)
        real(8), intent(in) :: t
      end function
    end interface
    integral = (f(0d0) + 4 * f(0.5d0) + f(1d0)) / 6
  end function
end module
"""
)
(SCRATCH / "column.F90").write_text(
    """
real(c_double) function column(x) bind(c)
  use iso_c_binding
  use solvers
  real(c_double), value :: x
  column = integral(profile)
contains
  real(8) function profile(t)
    real(8), intent(in) :: t
#ifdef CONTROL
    profile = t * 2
#else
    profile = t * x
#endif
  end function
end function
"""
)
check(
    r"""
extern "C" double column(double x);
void test() {
  const auto got = tarn::collect(Domain(40), [](Index k) { return column(k); });
  compare("the values", got, [](Index k) { return column(k); });
}
""",
    "physics.F90",
    "column.F90",
    may_refuse=False,
)
