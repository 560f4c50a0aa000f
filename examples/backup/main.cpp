// Labels two arrays, backs them up in one compressed file, and restores one.
//
//   example-backup FILE.nc
#include <cstdio>
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>

int main(int argc, char** argv) {
  using tarn::Index;
  const char* file = argc > 1 ? argv[1] : "backup.nc";
  const auto domain = tarn::Domain(4, 3).distributed(tarn::Distribution::block_cyclic, {1, 3});
  for (const char* name : {"gauges/rain", "gauges/snow"}) {
    tarn::remove(name);
    const auto depth = tarn::create<float>(name, domain);
    tarn::forall(domain, [=](Index day, Index station) { depth(day, station) = day * station; });

    tarn::set_attributes(name, {{"dimensions", "time,station"}, {"units", "mm"}});
    tarn::set_coordinate(
        name, "time", {.values = {0, 1, 2, 3}, .attributes = {{"units", "days since 2026-01-01"}}});
    tarn::set_coordinate(name, "station", {.text = {"Oslo", "Bergen", "Tromsø"}});
  }
  tarn::export_arrays({"gauges/rain", "gauges/snow"}, file,
                      {.overwrite = true, .compression = 1, .chunks = {{"time", 2}}});

  tarn::remove_with_coordinates("gauges/rain");
  tarn::import_file(file, "rain", "gauges/rain");
  const auto rain = tarn::open<float, 2>("gauges/rain");
  std::printf("%s had %g mm on the last day. The layout is %s\n",
              tarn::coordinate("gauges/rain", "station").text[2].c_str(), float{rain(3, 2)},
              rain.domain() == domain ? "as it was" : "new");
}
