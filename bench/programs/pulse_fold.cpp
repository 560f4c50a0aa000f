// Folds a radio recording at a known period: each output adds up samples whole periods apart.
// The inputs of one output lie far apart along the first axis, so most are on other nodes.
#include "common.hpp"

int main() {
  for (const char* name : {"pulse_fold/signal", "pulse_fold/profile"}) tarn::remove(name);
  constexpr Index kTurns = 14, kPeriod = sized(41, 410), kBeams = 130, kChannels = 190,
                  kPlane = kBeams * kChannels;
  const auto signal =
      tarn::create<float>("pulse_fold/signal", Domain{kTurns * kPeriod, kBeams, kChannels});
  const auto profile = tarn::create<int>("pulse_fold/profile", Domain{kPeriod, kBeams, kChannels});
  tarn::forall(signal.domain(), [=](Index t, Index b, Index c) {
    signal(t, b, c) = float(scramble(t * kPlane + b * kChannels + c) % 4096);
  });

  const double cluster = seconds([&] {
    tarn::forall(profile.domain(), [=](Index phase, Index b, Index c) {
      for (Index turn = 0; turn < kTurns; ++turn)
        if (const float power = signal(turn * kPeriod + phase, b, c); power < 4000)
          profile(phase, b, c) += int(power);
    });
  });

  const std::vector<float> samples = signal.get();
  std::vector<int> wanted(kPeriod * kPlane);
  const double one_core = seconds([&] {
    for (Index i = 0; i < kPeriod * kPlane; ++i)
      for (Index turn = 0; turn < kTurns; ++turn)
        if (const float power = samples[turn * kPeriod * kPlane + i]; power < 4000)
          wanted[i] += int(power);
  });

  const bool right = profile.get() == wanted;
  for (const char* name : {"pulse_fold/signal", "pulse_fold/profile"}) tarn::remove(name);
  return verdict("pulse_fold", cluster, one_core, right ? 0 : 1);
}
