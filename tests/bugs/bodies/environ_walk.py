"""A body that walks `environ` finds none of main's variables, and the loop succeeds.

Promise: docs/program/loops.md, a loop fails if a body reads a variable that is set. docs/internals/ambient.md excuses
this under "Limits".
What happens: a settings routine looks for MODEL_GAIN= in `environ`, and falls back to its default.
Expected: main's value, or an error.
How often: always.
Cause: only getenv and secure_getenv are interposed (caller/library/interposed.cpp). `environ` is the worker's own.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <unistd.h>

double gain() {
  for (char** entry = environ; *entry != nullptr; ++entry)
    if (std::strncmp(*entry, "MODEL_GAIN=", 11) == 0) return std::atoi(*entry + 11);
  return 1;
}

void test() {
  const auto out = fresh<double>("out", Domain(100));
#ifdef CONTROL
  tarn::forall(out.domain(), [=, factor = gain()](Index k) { out(k) = factor * (k + 1); });
#else
  tarn::forall(out.domain(), [=](Index k) { out(k) = gain() * (k + 1); });
#endif
  compare("scaled", out.get(), [](Index k) { return gain() * (k + 1); });
}
""",
    env={"MODEL_GAIN": "3"},
)
