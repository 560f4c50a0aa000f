// Turns sales[week][shop][item] into takings[shop][item][week], at a price that repeats by season.
// It rotates three axes whose extents differ, and reads two inputs with different blocks.
#include "common.hpp"

int main() {
  for (const char* name : {"rotate_axes/sales", "rotate_axes/price", "rotate_axes/takings"})
    tarn::remove(name);
  constexpr Index kWeeks = 3100, kSeason = 260, kShops = sized(17, 170), kItems = 230,
                  kPlane = kShops * kItems;
  const auto sales = tarn::create<float>("rotate_axes/sales", Domain{kWeeks, kShops, kItems});
  const auto price = tarn::create<float>("rotate_axes/price", Domain{kSeason, kShops, kItems});
  const auto takings = tarn::create<short>("rotate_axes/takings", Domain{kShops, kItems, kWeeks});
  for (const auto& a : {sales, price})
    tarn::forall(a.domain(), [=](Index w, Index s, Index i) {
      a(w, s, i) = float(scramble(w * kPlane + s * kItems + i) % 150);
    });

  const double cluster = seconds([&] {
    tarn::forall(takings.domain(), [=](Index s, Index i, Index w) {
      takings(s, i, w) = short(sales(w, s, i) * price(w % kSeason, s, i));
    });
  });

  const std::vector<float> sold = sales.get(), prices = price.get();
  std::vector<short> wanted(kPlane * kWeeks);
  const double one_core = seconds([&] {
    for (Index p = 0; p < kPlane; ++p)
      for (Index w = 0; w < kWeeks; ++w)
        wanted[p * kWeeks + w] = short(sold[w * kPlane + p] * prices[w % kSeason * kPlane + p]);
  });

  const bool right = takings.get() == wanted;
  for (const char* name : {"rotate_axes/sales", "rotate_axes/price", "rotate_axes/takings"})
    tarn::remove(name);
  return verdict("rotate_axes", cluster, one_core, right ? 0 : 1);
}
