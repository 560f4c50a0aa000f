// Adds a day to an array of daily maps, with its time. The first run makes the array.
#include <cstdio>
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>

using tarn::Index;

int main(int count, char** arguments) {
  const std::string name = count > 1 ? arguments[1] : "daily";
  const tarn::Domain map{181, 360};
  if (const auto known = tarn::list(name); known.empty() || known.front().name != name) {
    tarn::create<float>(name, tarn::Domain{0, map.extent(0), map.extent(1)}.growing(),
                        {{"dimensions", "time,lat,lon"}, {"units", "K"}});
    tarn::set_coordinate(name, "time", {.attributes = {{"units", "days since 2026-01-01"}}});
  }

  const auto today = static_cast<double>(tarn::describe(name).extents[0]);
  const auto sst = tarn::extend<float, 3>(
      name, 1, {{"time", {.values = {today}}}}, [&](const auto& longer, Index day) {
        tarn::forall(map, [=](Index y, Index x) {
          longer(day, y, x) = day == 0 ? 280.0F : longer(day - 1, y, x) + 0.25F;
        });
      });

  const Index days = sst.domain().extent(0);
  std::printf("%ld days; the last is at %.2f K\n", days, +sst(days - 1, 90, 180));
}
