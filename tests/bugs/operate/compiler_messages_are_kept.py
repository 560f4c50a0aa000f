"""`tarn c++` takes only g++'s reports of inlining out of its messages, and not an error that has their words."""

from rig import SCRATCH, TARN, run, verdict

(SCRATCH / "says.cpp").write_text(
    """
[[deprecated("solver: optimized: use the other")]] inline int old() { return 0; }
int main() { return old(); }  // at 10:30:15: optimized: no
"""
)
said = run(TARN, "c++", "-c", "says.cpp").stderr
verdict("use the other" in said and said == run("g++", "-c", "says.cpp").stderr, f"it said: {said}")
