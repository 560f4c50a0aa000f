"""With -flto, a stencil that calls another file's Fortran or C++ has the bits of the plain loop, in any layout."""

from _serial import holds
from rig import SCRATCH, must

FORTRAN = """
real(c_double) function NAME(t) bind(c)
  use iso_c_binding
  real(c_double), value :: t
  NAME = 611.2d0 * exp(17.67d0 * (t - 273.15d0) / (t - 29.65d0))
end function
"""
for name in ("saturation", "built_apart"):
    (SCRATCH / f"{name}.f90").write_text(FORTRAN.replace("NAME", name))
(SCRATCH / "contracted.cpp").write_text(
    'extern "C" double contracted(double t) { return (t * 0.37 - 81.1) * t + 0.3; }\n'
)
(SCRATCH / "fast.cpp").write_text(
    '#include <cmath>\nextern "C" double fast(double t) { return std::exp(t / 273.15); }\n'
)
must("gfortran", "-O3", "-flto", "-c", "built_apart.f90")
must("g++", "-O3", "-flto", "-c", "contracted.cpp")
must("g++", "-O3", "-flto", "-ffast-math", "-c", "fast.cpp")
holds(
    r"""
extern "C" double saturation(double), built_apart(double), contracted(double), fast(double);
template <double (*function)(double)>
void sweep(const char* what) {
  double (*volatile plain)(double) = function;
  for (const Index block : {4096, 7}) {
    const auto line = Domain(4096).distributed(tarn::Distribution::block, {block});
    const auto field = fresh<double>("field", line);
    tarn::forall(line, [=](Index k) { field(k) = 220 + k / 50.0; });
    tarn::stencil(field, tarn::Stencil<1>(0, {tarn::Edge::wrap}, 1), [](auto u) { return function(u(0)); });
    compare(what, field.get(), [&](Index k) { return plain(220 + k / 50.0); });
  }
}
void test() {
  sweep<saturation>("Fortran");
  sweep<built_apart>("gfortran's object");
  sweep<contracted>("g++'s object");
  sweep<fast>("an object with fast mathematics");
}
""",
    "saturation.f90",
    "built_apart.o",
    "contracted.o",
    "fast.o",
    "-flto",
    "-fwhole-program",
)
