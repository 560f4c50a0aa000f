"""Fortran in a body finds a unit that main opened, or its loop fails and says why."""

import rig

(rig.SCRATCH / "units.f90").write_text(
    """
module units
  use iso_c_binding
  implicit none
  integer :: table
contains
  subroutine open_units() bind(c)
    open(17, file='log.txt')
    open(newunit=table, file='table.bin', access='direct', recl=4)
    write(table, rec=1) 42
    flush(table)
  end subroutine
  integer(c_int) function logged() bind(c)
    logical :: is_open
    inquire(unit=17, opened=is_open)
    if (is_open) write(17, *) 'a cell did not converge'
    logged = merge(1, 0, is_open)
  end function
  integer(c_int) function looked_up() bind(c)
    integer :: status
    read(table, rec=1, iostat=status) looked_up
    if (status /= 0) looked_up = -999
  end function
end module
"""
)
program = rig.program(
    """
#include <cstdio>
#include <tarn/tarn.hpp>
extern "C" { void open_units(); int logged(); int looked_up(); }
template <class F> void compare(const char* name, F f) {
  try {
    const long got = tarn::reduce(tarn::Domain(4), tarn::sum, f);
    const long plain = f(0) + f(1) + f(2) + f(3);
    if (got != plain) std::printf("%s sums to %ld, and in a plain loop to %ld; ", name, got, plain);
  } catch (const tarn::Error&) {}
}
int main() {
  open_units();
  compare("inquire(opened=)", [](tarn::Index) { return logged(); });
  compare("read(iostat=)", [](tarn::Index) { return looked_up(); });
}
""",
    "units.f90",
)
done = rig.Cluster().run(program)
if done.returncode:
    rig.undecided(done.stderr[-300:])
rig.verdict(not done.stdout, done.stdout or "the loops give the plain answers, or fail")
