"""A body may read a remote element inside `#pragma omp critical`."""

from _serial import check

check(
    r"""
void test() {
  constexpr Index n = 1 << 20;
  const auto depth = fresh<double>("depth", Domain(n)), seen = fresh<double>("seen", Domain(n));
  tarn::forall(depth.domain(), [=](Index k) { depth(k) = k; });
  tarn::forall(depth.domain(), [=](Index k) {
    const Index outlet = (k * 7919 + n / 2) % n;
    if (k % 100000 < 4) {
#ifdef CONTROL
      const double there = depth(outlet);
#pragma omp critical
      std::fprintf(stderr, "cell %ld drains to a depth of %g\n", long(k), there);
#else
#pragma omp critical
      std::fprintf(stderr, "cell %ld drains to a depth of %g\n", long(k), +depth(outlet));
#endif
    }
    seen(k) = 1;
  });
  compare("cells", seen.get(), [](Index) { return 1.0; });
}
""",
    "-fopenmp",
    limit=25,
)
