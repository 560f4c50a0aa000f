// Heat spreads from a hot disc across a plate with insulated edges. The result is the array "heat".

#include <cstdio>
#include <tarn/stencil.hpp>
#include <tarn/tarn.hpp>

int main() {
  using tarn::Index;
  tarn::remove("heat");
  const tarn::Domain plate(256, 384);
  const auto heat = tarn::create<double>("heat", plate, {{"units", "K"}, {"dimensions", "y,x"}});
  tarn::forall(plate, [=](Index y, Index x) {
    heat(y, x) = (y - 100) * (y - 100) + (x - 150) * (x - 150) < 400 ? 373.0 : 273.0;
  });

  const tarn::Stencil<2> sweeps(1, {tarn::Edge::clamp, tarn::Edge::clamp}, 200);
  for (int steps = 200; steps <= 1000; steps += 200) {
    // All 200 sweeps are saved as one.
    tarn::stencil(heat, sweeps, [](const auto& u) {
      return u(0, 0) + 0.2 * (u(-1, 0) + u(1, 0) + u(0, -1) + u(0, 1) - 4 * u(0, 0));
    });
    const auto [mean, hottest] = tarn::reduce(plate, std::tuple(tarn::mean, tarn::max),
                                              [=](Index y, Index x) { return heat(y, x); });
    std::printf("step %4d: mean %.6f K, max %.6f K\n", steps, mean, hottest);
  }
}
