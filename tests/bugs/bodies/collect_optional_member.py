"""`collect` of a struct without pointers doesn't compile if it has a std::optional, std::variant or union in it.

Promise: a program that was right with 0.2.0 keeps working, and only pointers and views are refused.
What happens: the compiler says that "a pointer or view would lead into a worker".
Cause: include/tarn/collect.hpp asks for `Plain`, which finds pointers by a constant bit_cast. That rejects unions too.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
struct Report {
  Index station;
#ifdef CONTROL
  double rain;
#else
  std::optional<double> rain;
#endif
};

void test() {
  const auto reports = tarn::collect(Domain(1000), [](Index k) { return Report{k, k * 0.5}; });
  compare("the last report", std::optional<double>(reports.back().rain).value(), 499.5);
}
""",
    may_refuse=False,
)
