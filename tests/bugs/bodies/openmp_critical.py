"""A body that reads an element inside `#pragma omp critical` hangs for ever.

Promise: docs/program/loops.md, a body may use OpenMP, and its loop is serial if it uses an array inside a region;
docs/guarantees.md, it "computes what it would in a serial loop ... or fails its loop".
What happens: the guard around a printf was kept when `omp parallel for` became a forall. The read is remote, so the
iteration is suspended while it holds libgomp's lock, and the next iteration on that thread waits for the lock.
Expected: the loop ends, or fails.
How often: always.
Cause: worker/ambient/ambient.cpp, Ambient::check_stack_is_private, asks only omp_get_level(), which is 0 in a
critical section outside a parallel region. The lock is in libgomp's own data, so no write to a static is seen.
"""

# Open bug: expected to fail.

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
