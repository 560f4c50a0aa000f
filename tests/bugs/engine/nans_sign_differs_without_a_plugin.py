"""A compiler that has no plugin, with which a NaN's sign could differ by layout, builds no program.

It can still parse one, as an editor's tools do.
"""

from rig import SCRATCH, TARN, run, verdict

for name in "g++", "clang++":
    other = SCRATCH / f"other-{name}"
    said = "g++ 99.1.0" if name == "g++" else "clang version 99.1.0"
    other.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec echo "{said}"\nexec {name} "$@"\n')
    other.chmod(0o755)
    for header in "tarn", "loops":
        (SCRATCH / "job.cpp").write_text(f"#include <tarn/{header}.hpp>\nint main() {{}}\n")
        done = run(TARN, "c++", "job.cpp", "-o", "job", env={"TARN_CXX": str(other)})
        if done.returncode == 0 or "build Tarn with it" not in done.stderr:
            verdict(False, f"{name} with {header}.hpp said: {done.stderr}")
    done = run(TARN, "c++", "job.cpp", "-fsyntax-only", env={"TARN_CXX": str(other)})
    if done.returncode != 0:
        verdict(False, f"{name} could not parse it: {done.stderr}")
verdict(True, "both compilers refuse to build it, and parse it")
