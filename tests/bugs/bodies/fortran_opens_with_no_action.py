"""A body's Fortran reads a file that it opens with no action. What would show that it can't write there fails the loop."""

from _serial import holds
from rig import SCRATCH

(SCRATCH / "table.txt").write_text("1.5 2.5 3.5\n")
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
  read(unit, *) table
  if (how == 5) write(unit, *, iostat=status) table
  if (how == 6) endfile(unit, iostat=status)
  if (how == 7) inquire(unit, action=answer)
  if (how == 8) inquire(unit, write=answer)
  if (how == 9) inquire(file=path, readwrite=answer)
  if (how == 10) open(unit, action='readwrite', iostat=status)
  if (how == 11) close(unit, status='delete', iostat=status)
  close(unit)
  open(unit=10, status='scratch')
  write(10, *) table(k + 1)
  rewind(10)
  read(10, *) look_up
  close(10)
end function
"""
)
holds(
    r"""
extern "C" double look_up(int k, int how);
std::vector<double> look_up_all(int how) {
  return tarn::collect(Domain(3), [=](Index k) { return look_up(k, how); });
}
void test() {
  for (const int how : {2, 3, 4, 11}) fails("another open, or a delete", "table.txt", [=] { look_up_all(how); });
  for (const int how : {5, 6, 7, 8, 9, 10}) fails("a write, or a question", "action='read'", [=] { look_up_all(how); });
  for (const int how : {0, 1}) compare("the values", look_up_all(how), [](Index k) { return k + 1.5; });
}
""",
    "physics.f90",
    "-ffree-line-length-none",
    may_be_serial=True,
)
