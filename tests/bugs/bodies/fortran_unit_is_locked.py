"""No iteration waits for ever for a Fortran unit that a suspended or refused one has locked."""

from _serial import check
from rig import SCRATCH

(SCRATCH / "units.f90").write_text(
    """
subroutine report(cell) bind(c)
  use iso_c_binding
  integer(c_long), value :: cell
  interface
    real(c_double) function depth_at(cell) bind(c)
      import
      integer(c_long), value :: cell
    end function
  end interface
  write(0, *) depth_at(cell)
end subroutine

subroutine load() bind(c)
  use iso_c_binding
  interface
    integer(c_int) function weights() bind(c)
      import
    end function
  end interface
  write(0, *) weights()
end subroutine
"""
)

check(
    r"""
extern "C" void report(long cell), load();
extern "C" int weights() { return std::fopen("weights.txt", "r") != nullptr; }
tarn::Array<double, 1>* depths;
extern "C" double depth_at(long cell) { return (*depths)(cell); }

void test() {
  constexpr Index n = 1 << 20;
  depths = new tarn::Array<double, 1>(fresh<double>("depth", Domain(n)));
  compare("cells", tarn::reduce(Domain(n), tarn::sum, [](Index k) {
#ifndef CONTROL
    if (k % 100000 < 4) report((k * 7919 + n / 2) % n);
#endif
    return 1.0;
  }), n);
#ifndef CONTROL
  std::string said;
  try {
    tarn::forall(Domain(n), [](Index) { load(); });
  } catch (const tarn::Error& error) {
    said = error.what();
  }
  compare("the refusal", said.find("index (0)") != said.npos && said.find("weights.txt") != said.npos, true);
#endif
}
""",
    "units.f90",
    may_refuse=False,
    threads=4,
    limit=60,
)
