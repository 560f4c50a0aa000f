"""A body may print to a stream that main has given a named locale."""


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
