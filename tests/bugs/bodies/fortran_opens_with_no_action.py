"""A body's Fortran reads, writes, asks about and deletes a file as a plain loop's does, however it opens it."""

from _serial import holds
from rig import SCRATCH

(SCRATCH / "physics.f90").write_text(
    f"""
real(c_double) function look_up(k, how) bind(c)
  use iso_c_binding
  integer(c_int), value :: k, how
  character(*), parameter :: path = '{SCRATCH}/table.txt'
  character(10) :: answer
  real(8) :: table(3)
  integer :: unit, status
  unit = 10
  status = 0
  table = 0
  select case (how)
  case (1)
    open(newunit=unit, file=path)
  case (2)
    open(unit, file=path, action='readwrite', iostat=status)
  case (3)
    open(unit, file=path, status='replace', iostat=status)
  case (4)
    open(unit, file=path // '.missing', iostat=status)
  case default
    open(unit, file=path, status='old')
  end select
  inquire(unit, form=answer)
  read(unit, *, iostat=status) table
  if (how == 5) write(unit, *, iostat=status) table
  if (how == 6) endfile(unit, iostat=status)
  if (how == 7) inquire(unit, action=answer)
  if (how == 8) inquire(unit, write=answer)
  if (how == 9) inquire(file=path, readwrite=answer)
  if (how == 10) open(unit, action='readwrite', iostat=status)
  if (how == 11) close(unit, status='delete', iostat=status)
  close(unit)
  open(unit=10, status='scratch')
  write(10, *) table(k + 1) + 10 * status + 100000 * ichar(answer(1:1))
  rewind(10)
  read(10, *) look_up
  close(10)
end function
"""
)
holds(
    r"""
#include <fstream>
extern "C" double look_up(int k, int how);
std::string text_left() {
  std::string text;
  std::getline(std::ifstream("table.txt"), text, '\0');
  std::ofstream("table.txt") << "1.5 2.5 3.5\n";
  return text;
}
void test() {
  text_left();
  compare("the table", look_up(1, 0) - look_up(0, 0), 1);
  for (int how = 0; how <= 11; ++how) {
    const auto got = tarn::collect(Domain(how == 11 ? 1 : 3), [=](Index k) { return look_up(k, how); });
    const std::string left = text_left();
    compare("the values", got, [=](Index k) { return look_up(k, how); });
    compare("the file", left == text_left(), true);
  }
}
""",
    "physics.f90",
    "-ffree-line-length-none",
    may_be_serial=True,
)
