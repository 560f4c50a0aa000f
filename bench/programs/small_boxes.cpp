// Has 96 threads of one program fetch short strips of a seismic cube that nobody writes.
// Each `get` returns 40 values, from one or two blocks.
#include <thread>

#include "common.hpp"

int main() {
  tarn::remove("small_boxes/cube");
  constexpr Index kSide = sized(148, 320), kStrip = 40, kThreads = 96, kEach = sized(40, 400);
  const auto cube = tarn::create<int>("small_boxes/cube", Domain{kSide, kSide, kSide});
  tarn::forall(cube.domain(), [=](Index z, Index y, Index x) {
    cube(z, y, x) = int(scramble((z * kSide + y) * kSide + x));
  });
  const auto corner = [](Index k) {
    return tarn::Point<3>{Index(scramble(3 * k) % (kSide - kStrip)),
                          Index(scramble(3 * k + 1) % kSide), Index(scramble(3 * k + 2) % kSide)};
  };
  std::vector<Index> found(kThreads), wanted(kThreads);

  const double cluster = seconds([&] {
    std::vector<std::jthread> threads;
    for (Index t = 0; t < kThreads; ++t)
      threads.emplace_back([&, t] {
        for (Index k = t * kEach; k < (t + 1) * kEach; ++k)
          for (const int value : cube.get({corner(k), {kStrip, 1, 1}})) found[t] += value;
      });
  });

  const std::vector<int> plain = cube.get();
  const double one_core = seconds([&] {
    for (Index k = 0; k < kThreads * kEach; ++k) {
      const auto [z, y, x] = corner(k);
      for (Index i = z; i < z + kStrip; ++i)
        wanted[k / kEach] += plain[(i * kSide + y) * kSide + x];
    }
  });

  const bool right = found == wanted;
  tarn::remove("small_boxes/cube");
  return verdict("small_boxes", cluster, one_core, right ? 0 : 1);
}
