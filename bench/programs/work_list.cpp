// Passes parcels along a network for 1,200 ticks. Each tick is a small loop over a list from main,
// with two dependent reads and a few scattered writes, and then a `get` of the next list.
#include "common.hpp"

int main() {
  for (const char* name :
       {"work_list/route", "work_list/toll", "work_list/paid", "work_list/arrived"})
    tarn::remove(name);
  constexpr Index kDepots = sized(1'200'000, 12'000'000), kParcels = sized(250, 2'500),
                  kTicks = 1'200;
  const Domain depots{kDepots};
  const auto route = tarn::create<Index>("work_list/route", depots),
             toll = tarn::create<Index>("work_list/toll", depots);
  const auto paid = tarn::create<Index>("work_list/paid", depots);
  const auto arrived = tarn::create<Index>("work_list/arrived", Domain{kParcels});
  tarn::forall(depots, [=](Index d) {
    route(d) = (d + 1 + Index(scramble(d) % 900)) % kDepots;
    toll(d) = d % 17;
  });
  std::vector<Index> list(kParcels);
  for (Index k = 0; k < kParcels; ++k) list[k] = k * (kDepots / kParcels);
  std::vector<Index> plain_list = list, wanted(kDepots);

  const double cluster = seconds([&] {
    tarn::step([&] {
      for (Index tick = 0; tick < kTicks; ++tick) {
        tarn::forall(
            arrived.domain(),
            [=](Index k, const std::vector<Index>& at) {
              const Index to = route(at[k]);
              paid(to) += Index(toll(to));
              arrived(k) = to;
            },
            list);
        list = arrived.get();
      }
    });
  });

  const std::vector<Index> routes = route.get(), tolls = toll.get();
  const double one_core = seconds([&] {
    for (Index tick = 0; tick < kTicks; ++tick)
      for (Index& at : plain_list) at = routes[at], wanted[at] += tolls[at];
  });

  const bool right = list == plain_list && paid.get() == wanted;
  for (const char* name :
       {"work_list/route", "work_list/toll", "work_list/paid", "work_list/arrived"})
    tarn::remove(name);
  return verdict("work_list", cluster, one_core, right ? 0 : 1);
}
