// Finds each cell's longest spell above its own 90th percentile, and ranks the cells that have a
// long one. All but the ranking is scratch.
#include <algorithm>

#include "common.hpp"

constexpr Index kDays = 1000, kRows = sized(18, 180), kWidth = 360, kPlane = kRows * kWidth;
constexpr int kLong = 4;

int longest_spell(std::span<const float> series) {
  std::vector<float> sorted(series.begin(), series.end());
  const auto limit = sorted.begin() + kDays * 9 / 10;
  std::ranges::nth_element(sorted, limit);
  int longest = 0, spell = 0;
  for (const float value : series)
    longest = std::max(longest, spell = value > *limit ? spell + 1 : 0);
  return longest;
}

int main() {
  const auto heat = fresh<float>("hot_spells/heat", Domain{kDays, kRows, kWidth});
  const auto ranking = fresh<Index>("hot_spells/ranking", Domain{kPlane});
  tarn::forall(heat.domain(), [=](Index day, Index y, Index x) {
    heat(day, y, x) = static_cast<float>(uniform(day * kPlane + y * kWidth + x));
  });

  Index count = 0;
  const double cluster = seconds([&] {
    tarn::step([&] {
      const auto spells = tarn::temporary<int>(Domain{kRows, kWidth});
      const auto keys = tarn::temporary<int>(ranking.domain());
      tarn::for_lines(tarn::axis(0), tarn::in(heat),
                      [=](Index y, Index x, std::span<const float> series) {
                        spells(y, x) = longest_spell(series);
                      });
      count = tarn::select_positions(spells, ranking, [](int days) { return days >= kLong; });
      tarn::forall(tarn::Box<1>{{0}, {count}},
                   [=](Index k) { keys(k) = -spells(ranking(k) / kWidth, ranking(k) % kWidth); });
      tarn::sort(keys, ranking);
    });
  });
  const std::vector<float> given = heat.get();
  std::vector<Index> plain;
  const double one_core = seconds([&] {
    std::vector<int> spells(kPlane);
    std::vector<float> series(kDays);
    for (Index cell = 0; cell < kPlane; ++cell) {
      for (Index day = 0; day < kDays; ++day) series[day] = given[day * kPlane + cell];
      if ((spells[cell] = longest_spell(series)) >= kLong) plain.push_back(cell);
    }
    std::ranges::stable_sort(plain, {}, [&](Index cell) { return -spells[cell]; });
  });
  const long wrong = mismatches(ranking.get({{0}, {count}}), plain);
  for (const char* name : {"hot_spells/heat", "hot_spells/ranking"}) tarn::remove_now(name);
  return verdict("hot_spells", cluster, one_core, wrong);
}
