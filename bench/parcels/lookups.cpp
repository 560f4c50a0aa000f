// The nightly run's lookups, in a field that has never been written. It has as many blocks as a
// real one, and takes no memory. See `many-nodes`.
#include <chrono>
#include <cstdio>

#include "cycle.hpp"

namespace {

using nightly::Arrays;
using nightly::Size;
using tarn::Domain;
using tarn::Index;

double seconds_of_cycle(const Size& size, const Arrays& arrays, int cycle) {
  struct Unsaved {};
  const auto start = std::chrono::steady_clock::now();
  try {
    tarn::step([&] {
      nightly::look_up(size, arrays, cycle);
      if (tarn::reduce(arrays.innov.domain(), tarn::sum, [=, innov = arrays.innov](Index k) {
            return Index{innov(k) != nightly::innovation(size, cycle, k, 0, 0)};
          }) != 0)
        throw std::runtime_error("a wrong answer");
      throw Unsaved{};
    });
  } catch (const Unsaved&) {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  }
  throw std::logic_error("the step was saved");
}

// The driver counts what has been used at each line.
void pause_at(double seconds) {
  std::printf("%f\n", seconds);
  std::fflush(stdout);
  std::getchar();
}

}  // namespace

int main(int /*count*/, char** words) try {
  const Size size{.lat = std::stoll(words[1]), .lon = std::stoll(words[2])};
  const Arrays arrays{tarn::create<double>("field", Domain{nightly::kLevels, size.lat, size.lon}),
                      tarn::create<double>("innov", Domain{std::stoll(words[3])}),
                      tarn::create<nightly::i64>("hits", Domain{size.lat, size.lon})};
  for (int cycle = 0; cycle <= std::stoi(words[4]); ++cycle)
    pause_at(seconds_of_cycle(size, arrays, cycle));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
