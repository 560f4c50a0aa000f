"""What the initialiser of a function-local static does, beyond giving its value, is thrown away.

Promise: docs/program/loops.md, "A `static` constant is initialised by the first iteration to reach it", and a loop's
writes "are all saved when the loop returns"; docs/guarantees.md, a body "computes what it would in a serial loop".
What happens: the body uses the run-once idiom, `static const bool once = [&] { ...; return true; }();`, to note the
first bad gauge in an array. The loop succeeds, and the element is never written. A warning that the initialiser
prints never appears, and a rounding mode that it sets, or a number that it draws from the iteration's generator, is lost too.
Expected: the element is written, or the loop fails.
How often: always.
Cause: worker/statics.cpp, Rehearsal::leave. It checks only that no other static or thread_local has changed. The
rehearsal's array writes, output, modes and locals are dropped, and the real run skips the initialiser.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
void test() {
  const auto rain = fresh<double>("rain", Domain(60000)), first_bad = fresh<double>("first_bad", Domain(1));
  tarn::forall(rain.domain(), [=](Index k) { rain(k) = k % 1000 == 777 ? -999 : 1; });
  tarn::forall(rain.domain(), [=](Index k) {
    if (rain(k) >= 0) return;
#ifdef CONTROL
    static bool once = false;
    if (!std::exchange(once, true)) first_bad(0) = k;
#else
    [[maybe_unused]] static const bool once = [&] {
      first_bad(0) = k;
      return true;
    }();
#endif
    rain(k) = 0;
  });
  compare("the first bad gauge", first_bad(0), 777);
}
"""
)
