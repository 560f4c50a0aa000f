// Sorts, scans or selects a list of values. The form "map" is a plain loop, for comparison.
// usage: ordering sort|scan|select|map
#include <algorithm>
#include <numeric>

#include "common.hpp"

int main(int, char** words) {
  const std::string form = words[1];
  const Domain all{sized(Index{1} << 21, Index{1} << 24)};
  const auto a = fresh<double>("ordering/a", all), b = fresh<double>("ordering/b", all);
  tarn::forall(all, [=](Index k) { a(k) = std::floor(1e9 * uniform(k)) / 8; });
  std::vector<double> given = a.get(), plain(given.size());
  const auto is_high = [](double value) { return value > 0.7e9 / 8; };

  const double cluster = seconds([&] {
    if (form == "sort") tarn::sort(a);
    if (form == "scan") tarn::scan(tarn::axis(0), a, b);
    if (form == "select") tarn::select(a, b, is_high);
    if (form == "map") tarn::forall(all, [=](Index k) { b(k) = 3 * a(k); });
  });
  const double one_core = seconds([&] {
    if (form == "sort") std::ranges::sort(plain = given);
    if (form == "scan") std::partial_sum(given.begin(), given.end(), plain.begin());
    if (form == "select") std::ranges::copy_if(given, plain.begin(), is_high);
    if (form == "map") std::ranges::transform(given, plain.begin(), [](double v) { return 3 * v; });
  });
  const long wrong = mismatches((form == "sort" ? a : b).get(), plain);
  for (const char* name : {"ordering/a", "ordering/b"}) tarn::remove_now(name);
  return verdict("ordering", cluster, one_core, wrong);
}
