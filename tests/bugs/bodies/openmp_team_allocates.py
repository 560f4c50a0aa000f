"""Tables that main's OpenMP team has allocated travel as those of its first thread do."""

from _serial import holds
from rig import SCRATCH

(SCRATCH / "physics.f90").write_text(
    """
module physics
  use iso_c_binding
  type column
    real(8), allocatable :: t(:)
  end type
  type(column) :: columns(12)
contains
  subroutine set_up() bind(c)
    !$omp parallel do num_threads(3)
    do k = 1, 12
      allocate(columns(k)%t(37), source=k * 0.5d0)
    end do
  end subroutine
  real(c_double) function look_up(k) bind(c)
    integer(c_int), value :: k
    look_up = sum(columns(k + 1)%t)
  end function
end module
"""
)
holds(
    r"""
extern "C" void set_up();
extern "C" double look_up(int k);
void test() {
  set_up();
  compare("the values", tarn::collect(Domain(12), [](Index k) { return look_up(k); }), look_up);
}
""",
    "physics.f90",
    "-fopenmp",
)
