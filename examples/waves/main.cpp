// Shallow-water waves spread from a mound on the equator, in three coupled fields.
// Usage: example-waves [ROWS [STEPS]]. The water's height is left in the array "waves/h".

#include <cstdio>
#include <string>
#include <tarn/stencil.hpp>
#include <tarn/tarn.hpp>

int main(int count, char** arguments) {
  using tarn::Index;
  const Index rows = count > 1 ? std::stol(arguments[1]) : 128;
  const Index steps = count > 2 ? std::stol(arguments[2]) : 200;
  const tarn::Domain ocean(rows, 2 * rows);
  const auto field = [&](const std::string& name) {
    tarn::remove(name);
    return tarn::create<double>(name, ocean);
  };
  const auto height = field("waves/h"), east = field("waves/u"), north = field("waves/v");
  const Index equator = rows / 2;
  tarn::forall(ocean, [=](Index y, Index x) {
    const Index squared = (y - equator) * (y - equator) + (x - rows) * (x - rows);
    height(y, x) = 100 / (100 + static_cast<double>(squared));
  });

  const double beta = 0.1 / static_cast<double>(rows);
  const tarn::Stencil<2> shape(1, {tarn::Edge::fixed, tarn::Edge::wrap}, steps);
  tarn::stencil(std::tuple(height, east, north), shape, [=](auto h, auto u, auto v) {
    const auto [y, x] = h.index();
    const double coriolis = beta * static_cast<double>(y - equator);
    const auto around = [](auto a) { return 0.25 * (a(-1, 0) + a(1, 0) + a(0, -1) + a(0, 1)); };
    return std::tuple(around(h) - 0.3 * (u(0, 1) - u(0, -1) + v(1, 0) - v(-1, 0)),
                      around(u) - 0.3 * (h(0, 1) - h(0, -1)) + coriolis * v(0, 0),
                      around(v) - 0.3 * (h(1, 0) - h(-1, 0)) - coriolis * u(0, 0));
  });
  std::printf("highest %.6f\n",
              tarn::reduce(ocean, tarn::max, [=](Index y, Index x) { return height(y, x); }));
}
