"""A stencil of many cheap sweeps goes back to its tiles after a false alarm. By elements it would take minutes."""

from _serial import check

check(
    r"""
#include <ctime>

[[gnu::noinline]] void compute_for(int seconds) {
  const auto used = [] {
    timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
  };
  for (const double end = used() + seconds; used() < end;) continue;
}

void test() {
#ifdef CONTROL
  constexpr int kSeconds = 0;
#else
  constexpr int kSeconds = 5;
#endif
  const auto field = fresh<double>("field", Domain(256, 256).distributed(tarn::Distribution::block, {64, 64}));
  tarn::stencil(field, tarn::Stencil<2>(1, {tarn::Edge::clamp, tarn::Edge::wrap}, 5000), [](auto u) {
    if (u(0, 0) == 0 && u.index()[0] == 100 && u.index()[1] == 100) compute_for(kSeconds);
    return u(0, 1) + 1;
  });
  compare("values", field.get(), [](Index) { return 5000.0; });
}
""",
    may_refuse=False,
    limit=300,
    core_limit=90,
)
