"""Iterations that read a table through Fortran units of their own get a plain loop's values. Main can read on from one."""

import rig

TABLE = rig.SCRATCH / "table.txt"
TABLE.write_text("".join(f"{k}\n" for k in range(1, 3001)))
(rig.SCRATCH / "own.f90").write_text(
    f"""
integer(c_int) function look_up(way, k) bind(c)
  use iso_c_binding
  implicit none
  integer(c_int), value :: way, k
  character(*), parameter :: path = &
    '{TABLE}'
  integer :: u, i, status
  logical :: is_open
  look_up = 0
  if (way == 0) then
    open(newunit=u, file=path, action='read', status='old', iostat=status)
    if (status /= 0) return
    do i = 0, mod(k, 50); read(u, *) look_up; end do
    close(u)
  else
    inquire(unit=21, opened=is_open)
    if (.not. is_open) open(21, file=path, action='read', status='old')
    read(21, *) look_up
    if (way == 1 .and. k == 1999) close(21)
  end if
end function
"""
)
program = rig.program(
    """
#include <cstdio>
#include <future>
#include <tarn/tarn.hpp>
extern "C" int look_up(int, int);
int main() {
  const auto domain = tarn::Domain(2000).distributed(tarn::Distribution::block, {100});
  std::printf("%d ", tarn::reduce(tarn::Domain(9), tarn::max, [](tarn::Index k) { return std::async(std::launch::async, look_up, 0, k).get(); }));
  for (const int way : {0, 1, 2}) {
    const auto got = tarn::collect(domain, [=](tarn::Index k) { return look_up(way, k); });
    int wrong = 0;
    for (int k = 0; k < 2000; ++k) wrong += got[k] != 1 + (way == 0 ? k % 50 : k);
    std::printf("%d ", wrong);
  }
  std::printf("%d ", look_up(2, 0));
}
""",
    "own.f90",
)
done = rig.Cluster(3, "--threads", 2).run(program)
rig.verdict(done.stdout == "9 0 0 0 2001 ", f"wrong values of each loop: {done.stdout}")
