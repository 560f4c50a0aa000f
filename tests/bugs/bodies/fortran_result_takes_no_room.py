"""A large result of `spread` that no body uses does not keep a table that one does use from travelling."""

from _serial import holds
from rig import SCRATCH

(SCRATCH / "physics.f90").write_text(
    """
module physics
  use iso_c_binding
  real(8), allocatable :: unused(:, :)
contains
  subroutine set_up() bind(c)
    unused = spread([(k * 0.5d0, k = 1, 1024)], 2, 8000)
  end subroutine
end module
"""
)
holds(
    r"""
extern "C" void set_up();
std::vector<std::vector<double>> by_station;
void test() {
  by_station.assign(100, std::vector(4000, 2.));
  set_up();
  compare("the sum", tarn::reduce(Domain(100), tarn::sum, [](Index k) { return by_station[k][1]; }), 200);
}
""",
    "physics.f90",
)
