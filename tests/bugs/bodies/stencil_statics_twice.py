"""A serial stencil changes its statics once, however often an input's writer makes it conflict."""

from _serial import check

check(
    r"""
#include <thread>

long updates = 0;

void test() {
  constexpr Index n = 200000;
  const auto heat = fresh<double>("heat", Domain(n)), source = fresh<double>("source", Domain(n));
  const std::jthread gauge([=](std::stop_token stop) {
    for (int k = 0; k < 300 && !stop.stop_requested(); ++k) source(0) += 1;
  });
#ifdef CONTROL
  for (int sweep = 0; sweep < 2; ++sweep) tarn::forall(heat.domain(), [=](Index k) { ++updates, heat(k) = source(k); });
#else
  tarn::stencil(heat, tarn::Stencil<1>(1, {tarn::Edge::wrap}, 2), [](auto u, auto s) { return ++updates, u(1) + s(0); }, source);
#endif
  compare("updates", updates, 2 * n);
}
"""
)
