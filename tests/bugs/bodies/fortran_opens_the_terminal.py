"""A Fortran routine that opens the terminal as main already has it may be called from a body."""

from _serial import check
from rig import SCRATCH

(SCRATCH / "say.f90").write_text(
    """
integer(c_int) function doubled(number, opens) bind(c)
  use iso_c_binding
  integer(c_int), value :: number, opens
  if (opens == 1) open(6, form='formatted')
  if (number == 3) write(6, *) 'three'
  doubled = 2 * number
end function
"""
)
check(
    r"""
extern "C" int doubled(int number, int opens);
#ifdef CONTROL
constexpr int kOpens = 0;
#else
constexpr int kOpens = 1;
#endif
void test() {
  doubled(0, kOpens);
  compare("the sum", tarn::reduce(Domain(8), tarn::sum, [](Index k) { return doubled(k, kOpens); }), 56);
}
""",
    "say.f90",
    may_refuse=False,
)
