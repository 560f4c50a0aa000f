// Sends a season's rain down a river network. Each day every cell passes on a share of its water,
// and every few days a spill from each of some towns is followed all the way to the sea.
#include <algorithm>

#include "common.hpp"

constexpr Index kSide = sized(220, 700), kCells = kSide * kSide, kTowns = sized(100, 1'000);
constexpr int kDays = 180, kDaysBetweenSpills = 3;

// One of the three cells to the south, or -1 at the coast.
static Index downstream_of(Index cell) {
  const Index y = cell / kSide, x = cell % kSide + Index(scramble(cell) % 3) - 1;
  return y == kSide - 1 ? -1 : (y + 1) * kSide + std::clamp<Index>(x, 0, kSide - 1);
}
static double rain(Index cell, int day) { return double((cell / kSide + 3 * day) % 16); }
static Index town(Index k, int day) { return Index(scramble(k * kDays + day) % kCells); }

int main() {
  const Domain cells{kCells};
  const auto down = fresh<Index>("river/down", cells), spills = fresh<Index>("river/spills", cells);
  const auto water = fresh<double>("river/water", cells),
             inflow = fresh<double>("river/inflow", cells);
  tarn::forall(cells, [=](Index c) { down(c) = downstream_of(c); });
  double exposure = 0;
  const double cluster = seconds([&] {
    tarn::step([&] {
      for (int day = 0; day < kDays; ++day) {
        tarn::forall(cells, [=](Index c) {
          if (const Index to = down(c); to >= 0) inflow(to) += 0.3 * water(c);
        });
        tarn::forall(cells, [=](Index c) {
          water(c) = 0.7 * water(c) + inflow(c) + rain(c, day);
          inflow(c) = 0;
        });
        if (day % kDaysBetweenSpills != 0) continue;
        exposure += tarn::reduce(Domain{kTowns}, tarn::sum, [=](Index k) {
          double met = 0;
          for (Index c = town(k, day); c >= 0; c = down(c)) spills(c) += 1, met += water(c);
          return met;
        });
      }
    });
  });

  const std::vector<Index> plain_down = down.get();
  std::vector<Index> plain_spills(kCells);
  std::vector<double> plain_water(kCells), plain_inflow(kCells);
  double plain_exposure = 0;
  const double one_core = seconds([&] {
    for (int day = 0; day < kDays; ++day) {
      for (Index c = 0; c < kCells; ++c)
        if (plain_down[c] >= 0) plain_inflow[plain_down[c]] += 0.3 * plain_water[c];
      for (Index c = 0; c < kCells; ++c)
        plain_water[c] = 0.7 * plain_water[c] + plain_inflow[c] + rain(c, day), plain_inflow[c] = 0;
      for (Index k = 0; k < kTowns && day % kDaysBetweenSpills == 0; ++k)
        for (Index c = town(k, day); c >= 0; c = plain_down[c])
          ++plain_spills[c], plain_exposure += plain_water[c];
    }
  });

  const long wrong = mismatches(water.get(), plain_water, 1e-6) + (spills.get() != plain_spills) +
                     !(std::abs(exposure / plain_exposure - 1) < 1e-9);
  for (const auto& a : tarn::list("river/")) tarn::remove(a.name);
  return verdict("river_routing", cluster, one_core, wrong);
}
