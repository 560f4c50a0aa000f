// Smooths an imported field, samples it at scattered points and reduces it. Then it does the same
// serially, and checks that the answers agree.
//
//   tarn import eraint_uvz.nc --var u --as wind
//   example-smooth wind

#include <cmath>
#include <cstdio>
#include <tarn/stencil.hpp>
#include <tarn/tarn.hpp>

namespace {

using tarn::Index;
using Maps = tarn::Array<double, 3>;  // Layer, latitude, longitude.

constexpr Index kSweeps = 8;
constexpr Index kSamples = 10'000;

// Missing values stay missing, and do not spread.
constexpr auto kSmooth = [](const auto& u) {
  const double centre = u(0, 0, 0);
  const auto known = [=](double value) { return std::isnan(value) ? centre : value; };
  return 0.5 * centre +
         0.125 * (known(u(0, -1, 0)) + known(u(0, 1, 0)) + known(u(0, 0, -1)) + known(u(0, 0, 1)));
};

tarn::Point<3> scattered(Index k, const tarn::Point<3>& extents) {
  return {k % extents[0], k * 7919 % extents[1], k * 104'729 % extents[2]};
}

// Copies a field as doubles, with all the axes before the last two made into one.
template <class T, int Rank>
Maps maps_of(const tarn::Array<T, Rank>& field, const std::string& name) {
  const tarn::Point<Rank> extents = field.domain().extents();
  Index layers = 1;
  for (int axis = 0; axis < Rank - 2; ++axis) layers *= extents[axis];
  const Maps maps =
      tarn::create<double>(name, tarn::Domain(layers, extents[Rank - 2], extents[Rank - 1]));
  tarn::forall(maps.domain(), [=](Index layer, Index y, Index x) {
    tarn::Point<Rank> index{};
    if constexpr (Rank == 3) index = {layer};
    if constexpr (Rank == 4) index = {layer / extents[1], layer % extents[1]};
    index[Rank - 2] = y;
    index[Rank - 1] = x;
    maps(layer, y, x) = static_cast<T>(field[index]);
  });
  return maps;
}

template <class T>
Maps maps_of(const tarn::Description& field, const std::string& name) {
  if (field.extents.size() == 4) return maps_of(tarn::open<T, 4>(field.name), name);
  if (field.extents.size() == 3) return maps_of(tarn::open<T, 3>(field.name), name);
  return maps_of(tarn::open<T, 2>(field.name), name);
}

std::vector<double> smooth_serially(std::vector<double> values, const tarn::Point<3>& extents) {
  const Index rows = extents[1];
  const Index columns = extents[2];
  for (Index sweep = 0; sweep < kSweeps; ++sweep) {
    const std::vector<double> before = values;
    for (Index k = 0; k < std::ssize(values); ++k) {
      values[k] = kSmooth([&](Index /*layer*/, Index down, Index right) {
        const Index y = std::clamp<Index>(k / columns % rows + down, 0, rows - 1);
        const Index x = (k + right + columns) % columns;
        return before[(k / columns / rows * rows + y) * columns + x];
      });
    }
  }
  return values;
}

bool same(double a, double b) { return a == b || (std::isnan(a) && std::isnan(b)); }

bool run(const std::string& name) {
  const tarn::Description field = tarn::describe(name);
  const std::string result = name + "-smooth";
  tarn::remove(result);
  const Maps maps = field.type == tarn::ElementType::float32 ? maps_of<float>(field, result)
                                                             : maps_of<double>(field, result);
  const tarn::Point<3> extents = maps.domain().extents();
  const std::vector<double> expected = smooth_serially(maps.get(), extents);

  using enum tarn::Edge;
  tarn::stencil(maps, tarn::Stencil<3>({0, 1, 1}, {clamp, clamp, wrap}, kSweeps), kSmooth);
  const auto [count, mean, greatest] =
      tarn::reduce(tarn::Domain(kSamples), std::tuple(tarn::nancount, tarn::nanmean, tarn::nanmax),
                   [=](Index k) { return maps[scattered(k, extents)]; });
  std::printf("%ld samples: mean %.12g, max %.12g\n", count, mean, greatest);

  Index serial_count = 0;
  long double serial_sum = 0;
  double serial_greatest = NAN;
  for (Index k = 0; k < kSamples; ++k) {
    const auto [layer, y, x] = scattered(k, extents);
    const double value = expected[(layer * extents[1] + y) * extents[2] + x];
    if (std::isnan(value)) continue;
    ++serial_count;
    serial_sum += value;
    serial_greatest = std::fmax(serial_greatest, value);
  }
  // Tarn's sum is exact and the serial one is not, so only the means may differ at all.
  return std::ranges::equal(maps.get(), expected, same) && count == serial_count &&
         same(greatest, serial_greatest) &&
         (count == 0 || std::abs(mean - serial_sum / count) <= 1e-12 * std::abs(mean));
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw tarn::Error("usage: example-smooth ARRAY");
  const bool agrees = run(argv[1]);
  std::puts(agrees ? "The serial computation agrees." : "The serial computation DIFFERS.");
  return agrees ? 0 : 1;
} catch (const tarn::Error& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
