// Seeded mutation of every target's inputs. `./run fuzz` searches further, guided by coverage.
#include <gtest/gtest.h>

#include <algorithm>

#include "fuzz/mutate.hpp"
#include "fuzz/target.hpp"

namespace tarn::fuzz {

void PrintTo(const Target& target, std::ostream* stream) { *stream << target.name; }

namespace {

class Parser : public testing::TestWithParam<Target> {};

TEST_P(Parser, SurvivesMutatedInputsAndAcceptsOnlySome) {
  const Target& target = GetParam();
  const Inputs seeds = target.seeds();
  EXPECT_GT(2 * std::ranges::count_if(seeds, target.run), std::ssize(seeds));

  sim::Random random(1);
  int accepted = 0;
  for (int run = 0; run < target.seeded_runs; ++run) {
    std::string input = seeds[random.below(seeds.size())];
    for (auto left = 1 + random.below(3); left > 0; --left) mutate(input, random);
    accepted += target.run(input) ? 1 : 0;
  }
  EXPECT_GT(accepted, 0);
  EXPECT_LT(accepted, target.seeded_runs);
}

INSTANTIATE_TEST_SUITE_P(, Parser, testing::ValuesIn(targets()));

}  // namespace
}  // namespace tarn::fuzz
