"""Fortran in a body may use units of its own, whichever main has open."""

import rig

(rig.SCRATCH / "own.f90").write_text(
    """
module own
  use iso_c_binding
  implicit none
  type cell
    integer :: value
  contains
    procedure :: put
    generic :: write(formatted) => put
  end type
  integer :: log_unit
contains
  subroutine put(x, unit, form, sizes, status, message)
    class(cell), intent(in) :: x
    integer, intent(in) :: unit, sizes(:)
    character(*), intent(in) :: form
    integer, intent(out) :: status
    character(*), intent(inout) :: message
    write(unit, '(i8)', iostat=status) x%value
  end subroutine
  subroutine open_logs() bind(c)
    open(newunit=log_unit, file='log.txt')
    open(10, file='log10.txt')
  end subroutine
  integer(c_int) function echo(way, k) bind(c)
    integer(c_int), value :: way, k
    character(40) :: text
    integer :: u
    logical :: taken
    select case (way)
    case (0)
      open(newunit=u, status='scratch', access='stream')
      write(u) k, 7
      call fseek(u, 0, 0)
      echo = k + int(ftell(u))
      close(u)
    case (1)
      write(text, '(dt)') cell(k)
      read(text, *) echo
    case (2)
      do u = 10, 99
        inquire(unit=u, opened=taken)
        if (.not. taken) exit
      end do
      echo = k
    end select
  end function
end module
"""
)
rig.must("gfortran", "-O2", "-frecursive", "-fPIC", "-c", "own.f90")
program = rig.program(
    """
#include <cstdio>
#include <tarn/tarn.hpp>
extern "C" { void open_logs(); int echo(int, int); }
int main(int count, char** words) try {
  const int way = words[1][0] - '0';
  if (count > 2) open_logs();
  std::printf("%ld", long(tarn::reduce(tarn::Domain(20), tarn::sum, [=](tarn::Index k) { return echo(way, k); })));
} catch (const tarn::Error& error) {
  std::printf("%.120s", error.what());
}
""",
    "own.o",
    "-lgfortran",
)
cluster = rig.Cluster(3)
faults = []
for way, name in enumerate(["fseek and ftell", "derived-type output", "a search for a free unit"]):
    if (control := cluster.run(program, way, limit=30)).stdout != "190":
        rig.undecided(
            f"{name}, with no unit open in main: {control.stdout} {control.stderr[-200:]}"
        )
    done = cluster.run(program, way, "logs", limit=30)
    if done.stdout != "190":
        faults.append(f"{name}: {done.stdout or done.stderr[-100:]}")
rig.verdict(not faults, "; ".join(faults) or "all give 190")
