// Wrote the files beside this one, built with the release whose commit is 9c78e1f. See README.md.
#include <cmath>
#include <cstdint>
#include <limits>
#include <string>
#include <tarn/tarn.hpp>

using tarn::Index;

int main(int count, char** arguments) {
  const bool later = count > 1 && std::string(arguments[1]) == "later";
  if (later) {
    // These stay in the log as entries, behind the checkpoints.
    const auto counts = tarn::open<std::int64_t, 1>("counts");
    counts(7).fetch_add(1000);
    tarn::step(tarn::named("second"), [&] {
      tarn::forall(counts.domain(), [=](Index k) {
        if (k % 500 == 0) counts(k) += 5;
      });
    });
    tarn::remove("gone");
    return 0;
  }
  const auto blocks = [](auto domain, auto block) {
    return domain.distributed(tarn::Distribution::block, block);
  };
  const auto field = tarn::create<double>(
      "field", blocks(tarn::Domain{48, 64}, tarn::Point<2>{16, 32}), {{"units", "K"}});
  const auto gaps =
      tarn::create<float>("gaps", blocks(tarn::Domain{6, 16, 32}, tarn::Point<3>{2, 16, 32}));
  const auto counts =
      tarn::create<std::int64_t>("counts", blocks(tarn::Domain{3000}, tarn::Point<1>{500}));
  const auto noise = tarn::create<std::uint8_t>("noise", tarn::Domain{2000});
  tarn::create<std::int16_t>("zeros", tarn::Domain{100});
  tarn::create<double>("gone", tarn::Domain{10})(3) = 1.0;
  tarn::step(tarn::named("first"), [&] {
    tarn::forall(field.domain(),
                 [=](Index i, Index j) { field(i, j) = 270 + double(i * 64 + j) / 7; });
    tarn::forall(gaps.domain(), [=](Index i, Index j, Index k) {
      const Index position = (i * 16 + j) * 32 + k;
      gaps(i, j, k) =
          position % 11 == 0 ? std::numeric_limits<float>::quiet_NaN() : float(position) / 3;
    });
    tarn::forall(counts.domain(), [=](Index k) { counts(k) = k * k - 100; });
    tarn::forall(noise.domain(),
                 [=](Index k) { noise(k) = std::uint8_t(k * k * 2654435761 >> 13); });
  });
  field(0, 5) = -1.0;
  // Enough writes to fill the log's segments, so that every group takes a checkpoint.
  for (int turn = 0; turn < 28; ++turn) {
    tarn::create<double>("filler", tarn::Domain{1}, {{"text", std::string(1'000'000, 'x')}});
    tarn::remove("filler");
  }
}
