"""Generic code that asks whether an element is a float is told so, or does not compile."""

# Open bug: expected to fail.

from _bodies import PRELUDE
from rig import SCRATCH, TARN, run, verdict

(SCRATCH / "kind.cpp").write_text(
    PRELUDE
    + r"""
template <class T> void check(const T&) { static_assert(std::is_same_v<T, float>, "saw a proxy"); }
void test(const std::string&) { check(fresh<float>("a", Domain{1})(0)); }
"""
)
done = run(TARN, "c++", "-fsyntax-only", "kind.cpp")
verdict("saw a proxy" not in done.stderr, done.stderr[-300:])
