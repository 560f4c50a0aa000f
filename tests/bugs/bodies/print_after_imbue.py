"""A body that prints a word fails its loop if main has given std::cout the locale C.UTF-8.

Promise: a refusal does not catch an ordinary body that was right. 0.2.0 prints what a plain loop does.
What happens: "the body printed to std::cout, std::cerr or std::clog, which main has given a buffer or a locale of its
own". So it does after std::clog.rdbuf(std::cout.rdbuf()).
Cause: worker/ambient/streams.cpp refuses any locale but the classic one, though a named one could travel.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <iostream>

void test() {
#ifndef CONTROL
  std::cout.imbue(std::locale("C.UTF-8"));
#endif
  const auto rain = fresh<double>("rain", Domain(30));
  tarn::forall(rain.domain(), [=](Index k) {
    if (k == 3) std::cout << "a gauge is missing\n";
    rain(k) = k;
  });
  compare("the rain", rain.get(), [](Index k) { return double(k); });
}
""",
    may_refuse=False,
)
