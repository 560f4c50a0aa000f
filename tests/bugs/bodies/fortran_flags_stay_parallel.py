"""Fortran that tests only the exception flags that it has cleared, or that its procedure began without, runs in parallel."""

from _serial import holds
from rig import SCRATCH

(SCRATCH / "physics.f90").write_text(
    """
module clearing
  use iso_c_binding
  use ieee_arithmetic
contains
  integer(c_int) function after_clearing(step) bind(c)
    integer(c_int), value :: step
    real(c_double), volatile :: rate
    logical :: raised(3)
    call ieee_set_flag(ieee_usual, .false.)
    rate = step - 3
    rate = 1 / rate
    call ieee_get_flag(ieee_usual, raised)
    after_clearing = count(raised)
  end function
end module

integer(c_int) function in_a_procedure(step) bind(c)
  use iso_c_binding
  use ieee_arithmetic
  integer(c_int), value :: step
  real(c_double), volatile :: rate
  logical :: raised
  rate = step - 3
  rate = 1 / rate
  call ieee_get_flag(ieee_divide_by_zero, raised)
  in_a_procedure = merge(1, 0, raised)
end function
"""
)
holds(
    r"""
extern "C" int after_clearing(int step), in_a_procedure(int step);
void test() {
  const auto line = Domain(40).distributed(tarn::Distribution::block, {4});
  const auto only_three = [](Index k) { return int{k == 3}; };
  for (int round = 0; round < 2; ++round) {
    compare("after clearing", tarn::collect(line, [](Index k) { return after_clearing(k); }), only_three);
    compare("in a procedure", tarn::collect(line, [](Index k) { return in_a_procedure(k); }), only_three);
  }
}
""",
    "physics.f90",
)
