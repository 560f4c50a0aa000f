#include "base/thresholds.hpp"

#include <absl/strings/numbers.h>

#include <cstdlib>
#include <random>

namespace tarn {
namespace {

struct ThresholdRow {
  Threshold which;
  std::int64_t usual;
  std::int64_t least_drawn;
  std::int64_t most_drawn;
};

constexpr auto kThresholdRows = std::to_array<ThresholdRow>({
    {Threshold::kArraysInSnapshotPart, 2048, 1, 4},
    {Threshold::kSlotsInMask, 64, 1, 2},
    {Threshold::kNsBeforeSeal, 60'000'000, 0, 300'000},
    {Threshold::kNsBeforeCheckpoint, 200'000'000, 0, 1'000'000},
    {Threshold::kLaunchesBeforePlan, 24, 1, 2},
    {Threshold::kFewestPlannedIterations, 512, 1, 16},
    {Threshold::kIterationsInPlannedPiece, 8192, 16, 512},
    {Threshold::kHaloBytes, 256 << 20, 0, 32 << 10},
    {Threshold::kFewestShippedIterations, 1024, 1, 64},
    {Threshold::kIterationsBetweenProbes, 1024, 1, 64},
    {Threshold::kWordsInTapeEntry, 1024, 1, 16},
    {Threshold::kReadsInBatch, 1024, 1, 16},
    {Threshold::kLoggedWrites, 512, 4, 16},
    {Threshold::kWritesSetAside, 4096, 0, 16},
    {Threshold::kBoxesInRound, 4096, 1, 8},
});

static_assert([] {
  std::size_t next = 0;
  for (const ThresholdRow& row : kThresholdRows)
    if (static_cast<std::size_t>(row.which) != next++) return false;
  return next == static_cast<std::size_t>(Threshold::kCount);
}());

template <std::size_t... kRow>
constexpr detail::Thresholds usual_thresholds(std::index_sequence<kRow...> /*rows*/) {
  return {kThresholdRows[kRow].usual...};
}

}  // namespace

constinit detail::Thresholds detail::thresholds =
    usual_thresholds(std::make_index_sequence<kThresholdRows.size()>());

// One in four stays as usual, as a tiny one may keep a program from reaching another.
void draw_thresholds(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  for (const auto& [which, usual, least, most] : kThresholdRows) {
    const std::int64_t tiny = least + static_cast<std::int64_t>(random() % (most - least + 1));
    detail::thresholds[static_cast<int>(which)] = seed == 0 || random() % 4 == 0 ? usual : tiny;
  }
}

Result<std::uint64_t> draw_thresholds_as_asked() {
  const char* text = std::getenv("TARN_THRESHOLDS");
  std::uint64_t seed = 0;
  if (text == nullptr || *text == '\0') return seed;
  if (!absl::SimpleAtoi(text, &seed))
    return fault(Code::kInvalid,
                 "TARN_THRESHOLDS is \"{}\". Leave it unset, or in a test set it to a whole number",
                 text);
  draw_thresholds(seed);
  return seed;
}

}  // namespace tarn
