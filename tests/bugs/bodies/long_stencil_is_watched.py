"""A stencil that is asked about overruns as it runs gives its values, or its lowest failure, all the same."""

from _serial import holds

holds(
    r"""
#include <thread>

void test() {
  constexpr Index n = 600;
  const auto field = fresh<double>("field", Domain(2, n).distributed(tarn::Distribution::block, {2, 100}));
  const auto sweep = [=](int naps, bool has_failure) {
    tarn::stencil(field, tarn::Stencil<2>(1, {tarn::Edge::clamp, tarn::Edge::clamp}, 1), [=](auto u) {
      if (u.index()[0] == 1 && u.index()[1] == n - 50) std::this_thread::sleep_for(std::chrono::seconds(naps));
      if (has_failure && u.index()[0] == 1 && u.index()[1] == 0) throw std::runtime_error("no data");
      return u(0, 0) + u.index()[1];
    });
  };
  sweep(2, false);
  const auto column = [](Index k) { return double(k % n); };
  compare("values", field.get(), column);
  fails("beside a slow tile", "no data", [&] { sweep(6, true); });
  compare("values after the failure", field.get(), column);
}
"""
)
