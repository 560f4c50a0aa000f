#include "caller/loops/footprints.hpp"

namespace tarn::loops {
namespace {

// A longer loop gains too little to risk running twice.
constexpr Duration kLongestGuessed = std::chrono::milliseconds(500);
constexpr std::size_t kMostLoops = 4096;
constexpr std::size_t kMostBlocks = 256;
constexpr std::uint64_t kPauseGrowth = 4;
constexpr std::uint64_t kLongestDistrust = std::uint64_t{1} << 20;

// Empty unless they are at most half of the open arrays' groups.
std::optional<std::set<GroupId>> few_groups_in(const worker::Outcome& outcome,
                                               const Arrays::Census& arrays) {
  std::set<GroupId> groups = outcome.groups_written;
  std::size_t widest = 0;
  std::size_t blocks = 0;
  for (const auto& [slot, array] : arrays.live) {
    widest = std::max(widest, array->groups.size());
    const auto read = outcome.read.find(array->spec.id);
    if (read == outcome.read.end()) continue;
    for (const auto& [begin, end] : read->second.runs()) {
      if ((blocks += end - begin) > kMostBlocks) return std::nullopt;
      for (BlockNumber block = begin; block < end; ++block)
        groups.insert(array->layout.group_of(block));
    }
  }
  return 2 * groups.size() <= widest ? std::optional(std::move(groups)) : std::nullopt;
}

}  // namespace

bool Footprints::is_trusted(const Loop& loop) {
  const std::lock_guard lock(mutex_);
  const auto found = footprints_.find(loop);
  return found == footprints_.end() || found->second.paused == 0;
}

std::optional<std::set<GroupId>> Footprints::guess(const Loop& loop) {
  const std::lock_guard lock(mutex_);
  const auto found = footprints_.find(loop);
  if (found == footprints_.end()) return std::nullopt;
  if (found->second.paused == 0) return found->second.groups;
  --found->second.paused;
  return std::nullopt;
}

void Footprints::note_miss(const Loop& loop) {
  const std::lock_guard lock(mutex_);
  Footprint& footprint = footprints_[loop];
  footprint.paused = footprint.pause = std::min(kPauseGrowth * footprint.pause, kLongestDistrust);
}

void Footprints::note_run(const Loop& loop, const worker::Outcome& outcome,
                          const Arrays::Census& arrays, Duration taken) {
  auto groups = taken <= kLongestGuessed ? few_groups_in(outcome, arrays) : std::nullopt;
  const std::lock_guard lock(mutex_);
  if (footprints_.size() > kMostLoops) footprints_.clear();
  footprints_[loop].groups = std::move(groups);
}

}  // namespace tarn::loops
