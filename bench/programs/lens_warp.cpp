// Warps a tiled texture by a map of small shifts, and takes a 5 x 5 mean at each shifted place.
// The reads are near the iteration's own index, but their distance comes from data, and they wrap.
#include "common.hpp"

constexpr Index kSide = sized(569, 1'800), kFrames = 30;

static float warped(const auto& texture, const auto& shift, Index r, Index c) {
  const auto tiled = [](Index i) { return i < 0 ? i + kSide : i >= kSide ? i - kSide : i; };
  const int first = shift(r, c), second = shift(tiled(r + first), tiled(c - first));
  float total = 0;
  for (Index j = -2; j <= 2; ++j)
    for (Index i = -2; i <= 2; ++i)
      total += texture(tiled(r + second + j), tiled(c + 3 * second + i));
  return total / 25;
}

int main() {
  for (const char* name : {"lens_warp/texture", "lens_warp/shift"}) tarn::remove(name);
  const Domain plane{kSide, kSide};
  const auto texture = tarn::create<float>("lens_warp/texture", plane);
  const auto shift = tarn::create<int>("lens_warp/shift", plane);
  tarn::forall(plane, [=](Index r, Index c) {
    texture(r, c) = float(scramble(r * kSide + c) % 256);
    shift(r, c) = int((r / 37 + c / 53) % 19) - 9;
  });
  std::vector<float> wanted = texture.get(), next(wanted.size());
  const std::vector<int> shifts = shift.get();

  const double cluster = seconds([&] {
    tarn::step([&] {
      for (int frame = 0; frame < kFrames; ++frame)
        tarn::forall(plane,
                     [=](Index r, Index c) { texture(r, c) = warped(texture, shift, r, c); });
    });
  });

  const double one_core = seconds([&] {
    const auto view = [](const auto& v) {
      return [&v](Index r, Index c) { return v[r * kSide + c]; };
    };
    for (int frame = 0; frame < kFrames; ++frame, wanted.swap(next))
      for (Index r = 0; r < kSide; ++r)
        for (Index c = 0; c < kSide; ++c)
          next[r * kSide + c] = warped(view(wanted), view(shifts), r, c);
  });

  const bool right = texture.get() == wanted;
  for (const char* name : {"lens_warp/texture", "lens_warp/shift"}) tarn::remove(name);
  return verdict("lens_warp", cluster, one_core, right ? 0 : 1);
}
