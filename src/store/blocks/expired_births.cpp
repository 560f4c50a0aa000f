#include "store/blocks/expired_births.hpp"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

namespace tarn::blocks {
namespace {

constexpr std::size_t kMaxRuns = 64;

}  // namespace

void ExpiredBirths::add(std::uint32_t born_s) {
  seconds_.add(born_s);
  const auto& runs = seconds_.runs();
  if (runs.size() <= kMaxRuns) return;
  // The narrowest gap is filled. One that a wrong clock has leapt is among the widest.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> gaps;
  for (auto run = std::next(runs.begin()); run != runs.end(); ++run) {
    gaps.emplace_back(std::prev(run)->second, run->first);
  }
  const auto [begin, end] =
      std::ranges::min(gaps, {}, [](const auto& gap) { return gap.second - gap.first; });
  seconds_.add(begin, end);
}

}  // namespace tarn::blocks
