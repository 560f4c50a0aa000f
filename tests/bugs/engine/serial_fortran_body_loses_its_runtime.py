"""A serial Fortran body's seed reaches `main`, it may write to `main`'s units, and it prints in order with `main`."""

from pathlib import Path

from rig import Cluster, program, undecided, verdict

Path("model.f90").write_text(
    """
subroutine part(kind, phase) bind(c)
  integer, value :: kind, phase
  integer, save :: calls = 0
  integer :: n, k
  real :: x
  calls = calls + 1
  if (kind == 0 .and. phase == 1) call random_seed(size=n)
  if (kind == 0 .and. phase == 1) call random_seed(put=[(42, k = 1, n)])
  if (kind == 0 .and. phase == 2) call random_number(x)
  if (kind == 0 .and. phase == 2) print *, x
  if (kind == 1) print *, calls
  if (kind == 2 .and. phase == 0) open (10, file='log.txt')
  if (kind == 2) write (10, *) calls
  if (kind == 2 .and. phase == 2) print *, calls
end
"""
)
SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
extern "C" void part(int kind, int phase);
int main(int, char** words) try {
  const int kind = std::stoi(words[1]);
  part(kind, 0);
  tarn::forall(tarn::Domain(3), [=](tarn::Index) { part(kind, 1); });
  part(kind, 2);
} catch (const tarn::Error& error) {
  std::printf("%.90s", error.what());
}
"""
built, cluster = program(SOURCE, "model.f90"), Cluster(3)


def outputs(**env: str) -> list[str]:
    runs = [cluster.run("sh", "-c", f"{built} {kind} >out; cat out", env=env) for kind in range(3)]
    return [" ".join(done.stdout.split()) for done in runs]


if (control := outputs(TARN_SERIAL="1"))[1:] != ["1 2 3 4 5", "5"]:
    undecided(f"the control gave {control}")
said = outputs()
verdict(said == control, f"{said}, where a plain loop gives {control}")
