"""A stencil ends if its body needs, in order to end a late sweep, a global that it sets at an earlier index of that sweep."""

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
  const auto ages = fresh<double>("ages", Domain(2, n).distributed(tarn::Distribution::block, {2, 1000}));
  tarn::stencil(ages, tarn::Stencil<2>(1, {tarn::Edge::clamp, tarn::Edge::clamp}, 10), [](auto u) {
    double age = u(0, 0);
    if (age < 9) return age + 1;
    if (u.index()[0] == 0 && u.index()[1] == 0) time_step = 0.25;
    for (double time = 0; u.index()[0] == 1 && time < 1; time += time_step) ++age;
    return age;
  });
  compare("ages", ages.get(), [](Index k) { return k < n ? 9.0 : 13.0; });
}
""",
    may_refuse=False,
    limit=40,
)
