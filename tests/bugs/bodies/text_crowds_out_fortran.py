"""A long text that `main` has read, and no body uses, does not crowd out a table that Fortran's `reshape` made.

Promise: docs/program/loops.md, globals have the values that `main` gave them.
"""

from rig import SCRATCH, Cluster, program, undecided, verdict

(SCRATCH / "physics.f90").write_text(
    """
module physics
  use iso_c_binding
  real(8), allocatable :: table(:, :)
contains
  subroutine set_up() bind(c)
    real(8), allocatable :: values(:)
    allocate(values(1000000))
    values = 1
    table = reshape(values, [1000, 1000])
  end subroutine
  real(c_double) function look_up(k) bind(c)
    integer(c_int), value :: k
    look_up = table(k, 3)
  end function
end module
"""
)
reader = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <fstream>
std::string text;
extern "C" void set_up();
extern "C" double look_up(int);
int main(int, char** words) {
  std::ifstream file(words[1]);
  std::getline(file, text, '\0');
  set_up();
  std::printf("%.0f", tarn::reduce(tarn::Domain(96), tarn::sum, [](tarn::Index i) { return look_up(i + 1); }));
}
""",
    "physics.f90",
)
(SCRATCH / "short").write_text("x" * 100)
(SCRATCH / "long").write_text("x" * (40 << 20))
cluster = Cluster()
if (control := cluster.run(reader, "short")).stdout != "96":
    undecided(control.stdout + control.stderr)
done = cluster.run(reader, "long")
verdict(done.stdout == "96", f"beside 40 MiB of text: {done.stdout}{done.stderr[:250]}")
