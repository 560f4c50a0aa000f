"""`lower_to` and `raise_to` take a bit-field, or a member of a packed struct."""

from rig import SCRATCH, TARN, run, undecided, verdict

(SCRATCH / "bounds.cpp").write_text(
    r"""
#include <tarn/tarn.hpp>
struct Hit { unsigned depth : 12; };
struct [[gnu::packed]] Record { char flag; float value; };
void f(tarn::Array<int, 1> a, tarn::Array<float, 1> b) {
  tarn::forall(a.domain(), [=](tarn::Index k) {
    Hit hit{3};
    Record record{1, 2};
    a(k).lower_to(COPY hit.depth), b(k).raise_to(COPY record.value);
  });
}
"""
)
control, direct = (
    run(TARN, "c++", "-c", "bounds.cpp", f"-DCOPY={sign}", limit=300) for sign in ("+", "")
)
if control.returncode:
    undecided(control.stderr[-300:])
verdict(
    direct.returncode == 0,
    str([line for line in direct.stderr.splitlines() if "error" in line] or "it compiles"),
)
