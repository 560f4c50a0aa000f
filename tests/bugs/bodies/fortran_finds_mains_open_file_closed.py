"""A body that asks about a file or a unit which `main` has open gets `main`'s answer, or its loop fails."""

import rig

(rig.SCRATCH / "table.txt").write_text("1.5\n2.5\n")
(rig.SCRATCH / "model.f90").write_text(
    f"""
module model
  use iso_c_binding
  character(*), parameter :: path = "{rig.SCRATCH}/table.txt"
contains
  subroutine set_up() bind(c)
    open(21, file=path, action='read')
    read(21, *)
  end subroutine
  integer(c_int) function ask(way) bind(c)
    integer(c_int), value :: way
    logical :: is_open
    integer :: unit
    if (way == 0) inquire(unit=21, opened=is_open)
    if (way == 1) inquire(file=path, opened=is_open)
    if (way == 2) is_open = ftell(21) > 0
    if (way == 3) is_open = fnum(21) > 0
    if (way == 4) then
      inquire(file=path, number=unit)
      if (unit /= 21) error stop "closed"
      is_open = .true.
    end if
    if (way == 5) inquire(file=path, exist=is_open)
    ask = merge(1, 0, is_open)
  end function
end module
"""
)
SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
extern "C" void set_up();
extern "C" int ask(int way);
template <int way> void compare() {
  try {
    const int got = tarn::collect(tarn::Domain(4), [=](tarn::Index) { return ask(way); })[0];
    std::puts(got == ask(way) ? "same" : "wrong");
  } catch (const tarn::Error&) {
    std::puts("refused");
  }
}
int main() { set_up(), compare<0>(), compare<1>(), compare<2>(), compare<3>(), compare<4>(), compare<5>(); }
"""
done = rig.Cluster().run(rig.program(SOURCE, "model.f90"))
said = done.stdout.split()
rig.verdict(
    said == ["same", "same", "refused", "refused", "same", "same"], done.stdout + done.stderr
)
