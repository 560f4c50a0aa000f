"""A stencil ends if its body needs, in order to end, a global that it sets at an earlier index."""

from _serial import check

check(
    r"""
double time_step;

void test() {
#ifdef CONTROL
  constexpr Index n = 600;  // One block.
#else
  constexpr Index n = 6000;
#endif
  const auto steps = fresh<double>("steps", Domain(2, n).distributed(tarn::Distribution::block, {2, 1000}));
  tarn::stencil(steps, tarn::Stencil<2>(1, {tarn::Edge::clamp, tarn::Edge::clamp}, 1), [](auto u) {
    if (u.index()[0] == 0 && u.index()[1] == 0) time_step = 0.25;
    double count = 0;
    for (double time = 0; u.index()[0] == 1 && time < 1; time += time_step) ++count;
    return count;
  });
  compare("steps", steps.get(), [](Index k) { return k < n ? 0.0 : 4.0; });
}
""",
    may_refuse=False,
    limit=90,
    core_limit=12,
)
