// Brightens the pixels of a many-band image that a mask picks, with a plain `for` over the bands.
// The loop is over pixels but writes an array of higher rank, so no write is to its own element.
#include "common.hpp"

int main() {
  for (const char* name : {"band_gain/image", "band_gain/mask"}) tarn::remove(name);
  constexpr Index kRows = sized(90, 900), kColumns = 1'100, kBands = 24, kRounds = 8;
  const Domain pixels{kRows, kColumns};
  const auto image = tarn::create<float>("band_gain/image", Domain{kRows, kColumns, kBands});
  const auto mask = tarn::create<int>("band_gain/mask", pixels);
  tarn::forall(pixels,
               [=](Index r, Index c) { mask(r, c) = int(scramble(r * kColumns + c) % 40); });
  tarn::forall(image.domain(),
               [=](Index r, Index c, Index b) { image(r, c, b) = float((r + c + b) % 200); });
  std::vector<float> wanted = image.get();
  const std::vector<int> picks = mask.get();

  const double cluster = seconds([&] {
    tarn::step([&] {
      for (int round = 0; round < kRounds; ++round)
        tarn::forall(pixels, [=](Index r, Index c) {
          if (int(mask(r, c)) % kRounds != round) return;
          for (Index b = 0; b < kBands; ++b) image(r, c, b) = image(r, c, b) * 1.25F + 3;
        });
    });
  });

  const double one_core = seconds([&] {
    for (int round = 0; round < kRounds; ++round)
      for (Index p = 0; p < kRows * kColumns; ++p)
        if (picks[p] % kRounds == round)
          for (Index b = 0; b < kBands; ++b)
            wanted[p * kBands + b] = wanted[p * kBands + b] * 1.25F + 3;
  });

  const bool right = image.get() == wanted;
  for (const char* name : {"band_gain/image", "band_gain/mask"}) tarn::remove(name);
  return verdict("band_gain", cluster, one_core, right ? 0 : 1);
}
