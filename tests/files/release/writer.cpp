// Run as Ann. It makes the arrays that README.md lists, and dies within its last extension.
#include <unistd.h>

#include <tarn/files.hpp>
#include <tarn/tarn.hpp>

using tarn::Index;
constexpr Index kPlaces = 6000;

void add_day(const std::string& name, double day) {
  tarn::extend<float, 2>(name, 1, {{"time", {.values = {day}}}},
                         [&](const auto& longer, Index first) { longer(first, 0) = day + 1; });
}

int main(int count, char**) {
  if (count > 1) return add_day("operators", 2), 0;  // Run as the operator.

  std::vector<double> places(kPlaces);
  std::uint64_t state = 1;
  for (double& place : places) {
    state = state * 6364136223846793005U + 1442695040888963407U;
    place = static_cast<double>(state >> 11);
  }
  for (const std::string name : {"small", "large", "operators"}) {
    tarn::create<float>(name, tarn::Domain{0, kPlaces}.growing(), {{"dimensions", "time,x"}});
    tarn::set_coordinate(name, "time", {.attributes = {{"units", "days since 2026-01-01"}}});
    if (name != "small") tarn::set_coordinate(name, "x", {.values = places});
    for (const double day : {0, 1}) add_day(name, day);
  }
  tarn::share("large", "bob", tarn::Right::read);
  tarn::Attributes attributes = tarn::describe("large").attributes;
  attributes["dimensions"] = "x";
  tarn::create<float>("derived", tarn::Domain{kPlaces}, attributes);
  attributes["tarn:field"] = ".coordinates/0123456789abcdef01234567";
  tarn::create<float>("dangling", tarn::Domain{kPlaces}, attributes)(0) = 5;
  tarn::create<float>(".pending/results", tarn::Domain{1})(0) = 7;

  // The step is saved, and the rename stops the edit that would show it.
  tarn::create<float>("first-name", tarn::Domain{1, 4}.growing());
  try {
    tarn::extend<float, 2>("first-name", 3, [](const auto& longer, Index first) {
      longer.put({{first, 0}, {3, 4}}, std::vector<float>(12, 9));
      tarn::rename("first-name", "never-shown");
    });
  } catch (const tarn::Error&) {
  }
  tarn::create<float>("died", tarn::Domain{1, 4}.growing());
  tarn::extend<float, 2>("died", 2, [](const auto&, Index) { _exit(0); });
}
