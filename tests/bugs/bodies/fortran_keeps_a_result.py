"""A variable that Fortran allocated by assigning `reshape`, `pack` or the like to it travels as any other, both ways."""

from _serial import holds
from rig import SCRATCH

(SCRATCH / "physics.f90").write_text(
    """
module physics
  use iso_c_binding
  real(8), allocatable :: early(:), table(:, :), sea(:), rows(:, :), turned(:, :), product(:, :), work(:)
contains
  subroutine set_up_early() bind(c)
    real(8) :: values(20)
    values = [(k * 0.25d0, k = 1, 20)]
    early = pack(values, values > 1)
  end subroutine
  subroutine set_up(n) bind(c)
    integer(c_int), value :: n
    real(8) :: values(n * n)
    values = [(k * 0.5d0 + n, k = 1, n * n)]
    table = reshape(values, [n, n])
    sea = pack(values, values > n + 3)
    rows = spread(values, 2, 3)
    turned = cshift(table, 2, n / n)
    product = matmul(table, turned)
  end subroutine
  real(c_double) function look_up(k) bind(c)
    integer(c_int), value :: k
    look_up = early(k) + table(k, 3) + sea(k) + rows(k, 2) + turned(k, 1) + product(k, 2) + sum(pack(sea, sea > k))
  end function
  ! libgfortran keeps its units and formats from one statement to the next.
  real(c_double) function keep(k) bind(c)
    integer(c_int), value :: k
    character(20) :: lines(2)
    integer :: unit
    work = pack(sea, sea > 40 + k)
    write(lines, '(f20.1)') sum(work), 1d0
    open(newunit=unit, status='scratch')
    write(unit, '(a)') trim(lines(1))
    rewind(unit)
    read(unit, *) keep
    close(unit)
  end function
  real(c_double) function kept() bind(c)
    kept = sum(work)
  end function
end module
"""
)
holds(
    r"""
extern "C" void set_up_early(), set_up(int n);
extern "C" double look_up(int k), keep(int k), kept();
const bool is_ready = (set_up_early(), true);
void test() {
  for (const int n : {10, 50}) {
    set_up(n);
    const auto got = tarn::collect(Domain(10), [](Index k) { return look_up(k + 1); });
    compare("main's tables", got, [](Index k) { return look_up(k + 1); });
    const auto sums = tarn::collect(Domain(20), [](Index k) { return keep(k); });
    compare("what the last iteration left", kept(), sums.back());
    compare("a later loop", tarn::collect(Domain(3), [](Index) { return kept(); }), [](Index) { return kept(); });
    compare("the iterations", sums, [](Index k) { return keep(k); });
  }
}
""",
    "physics.f90",
    may_be_serial=True,
)
