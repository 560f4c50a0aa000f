// Everyday work on a series of maps, for data that compresses well, barely, and is of float32.
#include <chrono>

#include "bench.hpp"

namespace tarn::testing {
namespace {

// They are multiples of a power of two below 1, so that sums and means of a few are exact.
template <class T, int Bits>
T noise_at(Index position) {
  return static_cast<T>(scramble(position) >> (64 - Bits)) / static_cast<T>(Index{1} << Bits);
}

template <class T, class Value>
void everyday_work(const Bench& bench, const std::string& kind, Value value) {
  const Index lat = bench.lat;
  const Index lon = bench.lon * (std::is_same_v<T, float> ? 2 : 1);  // For as many bytes.
  const auto time = [&](const char* what, const std::function<void()>& work) {
    bench.time(kind + ", " + what, work);
  };
  const auto at = [=](Index t, Index y, Index x) { return value((t * lat + y) * lon + x); };
  const auto a = fresh<T>("a", Domain{kLevels, lat, lon});
  time("a fill",
       [&] { forall(a.domain(), [=](Index t, Index y, Index x) { a(t, y, x) = at(t, y, x); }); });

  const auto means = fresh("means", Domain{lat, lon});
  time("a mean along time", [&] {
    reduce(a.domain(), along(means, 0), mean,
           [=](Index t, Index y, Index x) -> double { return a(t, y, x); });
  });
  double total = 0;
  for (Index t = 0; t < kLevels; ++t) total += at(t, lat / 3, lon / 3);
  require(means(lat / 3, lon / 3) == total / kLevels, "a mean along time");
  tarn::remove("means");

  const auto b = fresh<T>("b", Domain{kLevels, lon, lat});
  time("a transpose",
       [&] { forall(b.domain(), [=](Index t, Index x, Index y) { b(t, x, y) = a(t, y, x); }); });
  require(reduce(b.domain(), sum,
                 [=](Index t, Index x, Index y) { return Index{b(t, x, y) != at(t, y, x)}; }) == 0,
          "a transpose");
  tarn::remove("b");

  const Domain writes{kLevels * lat * lon / 64};
  const auto place = [=](Index k) {
    const auto position = static_cast<Index>(scramble(k) % (kLevels * lat * lon));
    return a(position / (lat * lon), position / lon % lat, position % lon);
  };
  time("a scatter to one element in 64",
       [&] { forall(writes, [=](Index k) { place(k) = T{2}; }); });
  require(reduce(writes, sum, [=](Index k) { return Index{place(k) != T{2}}; }) == 0, "a scatter");

  time("20 sweeps", [&] {
    stencil(a, Stencil<3>(1, {Edge::clamp, Edge::clamp, Edge::wrap}, 20), [](auto u) {
      return T{0.5} * u(0, 0, 0) + T{0.125} * (u(0, 0, -1) + u(0, 0, 1) + u(0, -1, 0) + u(0, 1, 0));
    });
  });
  tarn::remove("a");
}

}  // namespace

void smooth(const Bench& bench) {
  everyday_work<double>(bench, "smooth", [](Index position) {
    return static_cast<double>(position % 4096) / 4096 + noise_at<double, 16>(position) / 4096;
  });
}

void rough(const Bench& bench) {
  everyday_work<double>(bench, "rough",
                        [](Index position) { return noise_at<double, 48>(position); });
}

void float32(const Bench& bench) {
  everyday_work<float>(bench, "float32",
                       [](Index position) { return noise_at<float, 24>(position); });
}

}  // namespace tarn::testing
