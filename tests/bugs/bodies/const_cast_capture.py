"""A body that writes an argument or a capture through const_cast gets the plain loop's values, or an error."""

from _serial import check

check(
    r"""
[[gnu::noipa]] double mean_of_profile(double surface, double* work, int levels) {
  for (int k = 0; k < levels; ++k) work[k] = surface - k;
  double total = 0;
  for (int k = 0; k < levels; ++k) total += work[k];
  return total / levels;
}

struct Counter {
  long count = 0;
  long next() const { return const_cast<Counter*>(this)->count++; }
};

void test() {
  const auto out = fresh<double>("out", Domain(1 << 20));
  std::vector<double> space(32);
  tarn::forall(out.domain(), [=](Index k, const std::vector<double>& given) {
#ifdef CONTROL
    std::vector<double> work = given;
#else
    const std::vector<double>& work = given;
#endif
    out(k) = mean_of_profile(k, const_cast<double*>(work.data()), 32);
  }, space);
  compare("work space in an argument", out.get(), [](Index k) { return k - 15.5; });

#ifndef CONTROL
  Counter counter;
  tarn::forall(out.domain(), [=](Index k) { out(k) = counter.next(); });
  compare("a counter in a capture", out.get(), [](Index k) { return double(k); });
#endif
}
""",
    threads=2,
)
