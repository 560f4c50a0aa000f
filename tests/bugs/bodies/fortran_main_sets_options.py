"""libgfortran's options, which a Fortran main program sets, hold in a body: -fno-sign-zero prints 0.0, not -0.0.

Its handlers for crashes must not replace a worker's, which also notice a write to a module's variable.
"""

import rig

(rig.SCRATCH / "model.f90").write_text(
    """
call compare()
end
integer(c_int) function minus_at(k) bind(c)
  use iso_c_binding
  integer(c_int), value :: k
  character(8) :: text
  write(text, '(f5.1)') -0.001 * (k + 1)
  minus_at = index(text, '-')
end function
"""
)
SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
extern "C" int minus_at(int k);
int calls = 0;
extern "C" void compare_() {
  const int in_body = tarn::collect(tarn::Domain(1), [](tarn::Index k) { return minus_at(k); })[0];
  tarn::forall(tarn::Domain(5), [](tarn::Index) { ++calls; });
  std::printf("%d %d %d", minus_at(0), in_body, calls);
}
"""
cluster = rig.Cluster()
signed, unsigned = (
    cluster.run(rig.program(SOURCE, "model.f90", flag)).stdout
    for flag in ("-fsign-zero", "-fno-sign-zero")
)
rig.verdict(
    (signed, unsigned) == ("2 2 5", "0 0 5"),
    f"the sign's place in main and in a body, and the calls: {signed}; without signed zeros: {unsigned}",
)
