"""`collect` takes a struct that has an optional."""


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
