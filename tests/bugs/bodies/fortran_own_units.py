"""Beside main's Fortran units a body may use its own, even if libgfortran would give them the same numbers."""

from _serial import holds
from rig import SCRATCH

(SCRATCH / "units.f90").write_text(
    """
module units
  use iso_c_binding
  implicit none
  integer :: diary
contains
  integer function noted()
    write(diary, *) 1
    noted = 1
  end function
  subroutine open_units() bind(c)
    open(newunit=diary, file='diary.txt')
    open(20, status='scratch')
    close(20)
    write(21, *) 'opened by use'
  end subroutine
  integer(c_int) function echoed(number, is_noted) bind(c)
    integer(c_int), value :: number, is_noted
    integer :: own
    logical :: is_open
    character(20) :: text
    inquire(unit=20, opened=is_open)
    write(text, *) number
    open(newunit=own, status='scratch')
    write(own, *) text
    if (is_noted == 1) write(diary, *) text
    if (is_noted == 2) rewind(21)
    if (is_noted == 3) write(text, *) noted()
    rewind(own)
    read(own, *) echoed
    close(own)
    if (is_open) echoed = -1
  end function
end module
"""
)
holds(
    r"""
extern "C" void open_units();
extern "C" int echoed(int number, int is_noted);

void test() {
  open_units();
  const auto total = [](int is_noted) { return tarn::reduce(Domain(8), tarn::sum, [=](Index k) { return echoed(k, is_noted); }); };
  compare("its own", total(0), 28);
  fails("main's, while its own is open", "Fortran unit -10", [&] { total(1); });
  fails("one that main opened by use", "Fortran unit 21", [&] { total(2); });
  fails("within another statement", "Fortran unit -10", [&] { total(3); }, "failed while it held a lock");
  compare("its own again", total(0), 28);
}
""",
    "units.f90",
)
