"""A body that walks `environ` finds main's variables, or its loop fails."""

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
