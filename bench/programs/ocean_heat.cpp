// Mixes heat through the layers of an ocean with coasts, and keeps a running sum for the time mean.
// It is saved after each of four months.
#include "common.hpp"

constexpr Index kLayers = 10, kRows = sized(60, 180), kColumns = 2 * kRows;
constexpr int kMonths = 4, kDays = 120;

static bool is_sea(Index y, Index x) { return scramble(y / 12 * kColumns + x / 20) % 10 < 7; }

static float mixed(Index z, Index y, Index x, const auto& heat, const auto& sea) {
  const float own = heat(z, y, x);
  const Index east = x + 1 == kColumns ? 0 : x + 1, west = x == 0 ? kColumns - 1 : x - 1;
  float flux = z == 0 ? 0.05F * (float(y % 30) - own) : 0.02F * (heat(z - 1, y, x) - own);
  if (z + 1 < kLayers) flux += 0.02F * (heat(z + 1, y, x) - own);
  if (y > 0 && sea(y - 1, x)) flux += 0.1F * (heat(z, y - 1, x) - own);
  if (y + 1 < kRows && sea(y + 1, x)) flux += 0.1F * (heat(z, y + 1, x) - own);
  if (sea(y, east)) flux += 0.1F * (heat(z, y, east) - own);
  if (sea(y, west)) flux += 0.1F * (heat(z, y, west) - own);
  return own + flux;
}

int main() {
  const Domain ocean{kLayers, kRows, kColumns};
  const auto heat = fresh<float>("ocean/heat", ocean), total = fresh<float>("ocean/total", ocean);
  const auto sea = fresh<std::uint8_t>("ocean/sea", Domain{kRows, kColumns});
  tarn::forall(sea.domain(), [=](Index y, Index x) { sea(y, x) = is_sea(y, x); });
  const double cluster = seconds([&] {
    for (int month = 0; month < kMonths; ++month)
      tarn::step([&] {
        for (int day = 0; day < kDays; ++day) {
          tarn::forall(ocean, [=](Index z, Index y, Index x) {
            if (sea(y, x) != 0)
              heat(z, y, x) = mixed(
                  z, y, x, [&](Index k, Index j, Index i) -> float { return heat(k, j, i); },
                  [&](Index j, Index i) { return sea(j, i) != 0; });
          });
          tarn::forall(ocean, [=](Index z, Index y, Index x) { total(z, y, x) += heat(z, y, x); });
        }
      });
  });

  const std::vector<std::uint8_t> mask = sea.get();
  std::vector<float> now(ocean.size()), next(ocean.size()), sum(ocean.size());
  const auto at = [](Index z, Index y, Index x) { return (z * kRows + y) * kColumns + x; };
  const double one_core = seconds([&] {
    for (int day = 0; day < kMonths * kDays; ++day) {
      for (Index z = 0; z < kLayers; ++z)
        for (Index y = 0; y < kRows; ++y)
          for (Index x = 0; x < kColumns; ++x)
            if (mask[at(0, y, x)] != 0)
              next[at(z, y, x)] = mixed(
                  z, y, x, [&](Index k, Index j, Index i) { return now[at(k, j, i)]; },
                  [&](Index j, Index i) { return mask[at(0, j, i)] != 0; });
      now.swap(next);
      for (Index k = 0; k < ocean.size(); ++k) sum[k] += now[k];
    }
  });

  const long wrong = mismatches(heat.get(), now) + mismatches(total.get(), sum);
  for (const auto& a : tarn::list("ocean/")) tarn::remove(a.name);
  return verdict("ocean_heat", cluster, one_core, wrong);
}
