#include "stalls.hpp"

#include <algorithm>
#include <chrono>
#include <stdexcept>
#include <tarn/tarn.hpp>

namespace placement {
namespace {

using Clock = std::chrono::steady_clock;
using tarn::Index;
using Line = tarn::Array<Index, 1>;

constexpr Index kBlock = 64;
constexpr Index kBlocks = 1024;

Line fresh(const std::string& name) {
  tarn::remove("placement/" + name);
  const Line line = tarn::create<Index>(
      "placement/" + name,
      tarn::Domain{kBlocks * kBlock}.distributed(tarn::Distribution::block, {kBlock}));
  tarn::forall(line.domain(), [=](Index k) { line(k) = 1; });
  return line;
}

void require(bool right) {
  if (!right) throw std::runtime_error("an answer was wrong");
}

void read_across(const Line& ones) {
  constexpr Index kSize = kBlocks * kBlock;
  require(tarn::reduce(ones.domain(), tarn::sum,
                       [=](Index k) { return Index{ones(kSize - 1 - k)}; }) == kSize);
}

template <class Work>
double longest(Clock::time_point end, const Work& work) {
  Clock::duration most{};
  for (Index round = 0; Clock::now() < end; ++round) {
    const Clock::time_point start = Clock::now();
    work(round);
    most = std::max(most, Clock::now() - start);
  }
  return std::chrono::duration<double>(most).count();
}

}  // namespace

double longest_stall(Stall kind, int seconds) {
  const Line line = fresh("stalls-" + std::to_string(static_cast<int>(kind)));
  const Clock::time_point end = Clock::now() + std::chrono::seconds(seconds);
  switch (kind) {
    case Stall::kRunningLoops: {
      double most = 0;
      tarn::step([&] { most = longest(end, [&](Index) { read_across(line); }); });
      return most;
    }
    case Stall::kElements:
      return longest(end, [&](Index round) {
        const Index k = round * 67 % kBlocks * kBlock;
        line(k) = round;
        require(line(k) == round);
      });
    case Stall::kSnapshots:
      return longest(end, [&](Index) { read_across(line); });
    case Stall::kCommits:
      return longest(end, [&](Index round) {
        tarn::forall(line.domain(), [=](Index k) { line(k) = round; });
      });
  }
  return 0;
}

}  // namespace placement
