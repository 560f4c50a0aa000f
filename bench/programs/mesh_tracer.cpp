// Spreads a tracer over an unstructured mesh for 200 steps, and then lets particles drift over it
// and leave a count in each cell. Each cell's three neighbours come from an array.
#include "common.hpp"

constexpr Index kCells = sized(300'000, 3'000'000), kBand = 1'700, kSteps = 200,
                kParticles = sized(2'000, 20'000), kMoves = 700;

static double mixed(Index cell, const auto& neighbour, const auto& tracer) {
  const auto flux = [&](Index side) { return tracer(neighbour(cell, side)) - tracer(cell); };
  return tracer(cell) + 0.2 * (flux(0) + flux(1) + flux(2));
}

static void drift(Index particle, const auto& neighbour, const auto& count) {
  Index cell = Index(scramble(~particle) % kCells);
  for (Index move = 0; move < kMoves; ++move) {
    count(cell);
    cell = neighbour(cell, Index(scramble(particle * kMoves + move) % 3));
  }
}

int main() {
  const Domain cells{kCells};
  const auto tracer = fresh<double>("mesh_tracer/tracer", cells);
  const auto counts = fresh<int>("mesh_tracer/counts", cells);
  const auto sides = fresh<int>("mesh_tracer/sides", Domain{kCells, 3});
  tarn::forall(cells, [=](Index cell) { tracer(cell) = uniform(cell); });
  tarn::forall(sides.domain(), [=](Index cell, Index side) {
    const Index offset = (side - 1) * kBand + Index(scramble(3 * cell + side) % 64) - 32;
    sides(cell, side) = int((cell + offset + kCells) % kCells);
  });
  std::vector<double> wanted = tracer.get(), next(kCells);
  std::vector<int> wanted_counts(kCells);
  const std::vector<int> plain = sides.get();

  const double cluster = seconds([&] {
    const auto neighbour = [=](Index cell, Index side) -> Index { return sides(cell, side); };
    tarn::step([&] {
      for (Index step = 0; step < kSteps; ++step)
        tarn::forall(cells, [=](Index cell) {
          tracer(cell) = mixed(cell, neighbour, [&](Index at) -> double { return tracer(at); });
        });
      tarn::forall(Domain{kParticles}, [=](Index particle) {
        drift(particle, neighbour, [&](Index cell) { counts(cell) += 1; });
      });
    });
  });

  const double one_core = seconds([&] {
    const auto neighbour = [&](Index cell, Index side) { return plain[3 * cell + side]; };
    for (Index step = 0; step < kSteps; ++step, wanted.swap(next))
      for (Index cell = 0; cell < kCells; ++cell)
        next[cell] = mixed(cell, neighbour, [&](Index at) { return wanted[at]; });
    for (Index particle = 0; particle < kParticles; ++particle)
      drift(particle, neighbour, [&](Index cell) { ++wanted_counts[cell]; });
  });

  const bool right = tracer.get() == wanted && counts.get() == wanted_counts;
  for (const auto& array : tarn::list("mesh_tracer/")) tarn::remove(array.name);
  return verdict("mesh_tracer", cluster, one_core, right ? 0 : 1);
}
