// Scattered lookups in an array with far more blocks than a worker has memory for tables of.
#include <fstream>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kSide = 350'000;

// The most that this process has held.
Index peak_mebibytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  Index kibibytes = 0;
  status >> kibibytes;
  return kibibytes >> 10;
}

TEST(VastArrays, AreLookedUpWithinMemory) {
  const auto field = fresh<double>("field", Domain{32, kSide, kSide});
  const auto found = fresh<double>("found", Domain{300'000});
  const auto at = [=](Index k) {
    return field(mix(k, 0) % 32, mix(k, 1) % kSide, mix(k, 2) % kSide);
  };
  step([&] {
    for (Index k = 0; k < found.domain().size(); k += 10'000) at(k) = 5;
  });
  forall(found.domain(), [=](Index k) { found(k) = 1 + at(k); });
  const auto is_wrong = [=](Index k) { return Index{found(k) != (k % 10'000 == 0 ? 6 : 1)}; };
  EXPECT_EQ(reduce(found.domain(), sum, is_wrong), 0);
  EXPECT_LT(reduce(spread(100), max, [](Index) { return peak_mebibytes(); }), 256);
}

}  // namespace
}  // namespace tarn::scenario
