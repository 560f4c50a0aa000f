"""A function-local static that a body initialises is never destroyed in the program.

Promise: docs/program/loops.md, "A `static` constant is initialised by the first iteration to reach it", and `main`
"sees the changes"; docs/guarantees.md, a body "computes what it would in a serial loop ... or fails its loop".
What happens: a routine keeps a static tally, whose destructor reports how many values were clipped. The tally and its
guard come back to main, but its registration with __cxa_atexit stays in the worker. The report never appears, even
though main goes on to use the same object.
Expected: the destructor runs at exit, or the loop fails.
How often: always.
Cause: worker/statics.cpp and worker/globals/writes.cpp bring back memory only. __cxa_atexit and atexit are not redirected.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
long reported = -1;
struct Tally {
  long clipped = 0;
  ~Tally() { reported = clipped; }
};
double clip(double humidity) {
  static Tally tally;
  if (humidity <= 100) return humidity;
  ++tally.clipped;
  return 100;
}

bool has_run = false;
void test() {
  std::atexit([] { if (has_run) compare("the tally that is reported at exit", reported, 900); });
#ifdef CONTROL
  clip(0);
#endif
  const auto out = fresh<double>("out", Domain(1000));
  tarn::forall(out.domain(), [=](Index k) { out(k) = clip(k); });
  clip(101);
  has_run = true;
}
"""
)
