"""A plain function as a loop's body runs, or the compiler's error says to wrap it in a lambda."""

from rig import SCRATCH, TARN, Cluster, run, undecided, verdict

SOURCE = r"""
#include <cstdio>
#include <tarn/tarn.hpp>
double temperature(tarn::Index y, tarn::Index x) { return 250.0 + y + x; }
int main() { std::printf("%g\n", tarn::reduce(tarn::Domain{10, 20}, tarn::max, BODY)); }
"""
(SCRATCH / "control.cpp").write_text(
    SOURCE.replace("BODY", "[](tarn::Index y, tarn::Index x) { return temperature(y, x); }")
)
(SCRATCH / "plain.cpp").write_text(SOURCE.replace("BODY", "temperature"))
if run(TARN, "c++", "-fsyntax-only", "control.cpp").returncode:
    undecided("the control did not compile")
built = run(TARN, "c++", "plain.cpp", "-o", "plain", limit=600)
if built.returncode:
    advice = [
        line.partition("static assertion failed: ")[2]
        for line in built.stderr.splitlines()
        if "static assertion failed: " in line
    ]
    verdict(any("lambda" in one for one in advice), f"it does not compile: {advice[:1]}")
done = Cluster().run(SCRATCH / "plain")
verdict(done.stdout.strip() == "278", done.stdout + done.stderr)
