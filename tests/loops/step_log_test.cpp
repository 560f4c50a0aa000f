#include <gmock/gmock.h>

#include "caller/loops/step.hpp"

namespace tarn::loops {
namespace {

Operation write_to(BlockNumber block) { return {Operation::Writes{{{.slot = 1, .block = block}}}}; }

// How many of the operations each launch of a replay carries.
std::vector<std::size_t> launches_for(const std::vector<Operation>& operations) {
  StepLog log;
  worker::Outcome outcome;
  outcome.groups_written = {GroupId{}};
  for (const Operation& operation : operations) log.append(operation, outcome, {});
  std::vector<std::size_t> counts;
  for (std::size_t position = 0, first = 0; position < log.size(); first = position) {
    const Operation replay = log.next_replay(position, log.size());
    counts.push_back(position - first);
    const auto* writes = std::get_if<Operation::Writes>(&replay.kind);
    EXPECT_EQ(writes != nullptr ? writes->blocks.size() : 1, counts.back());
  }
  return counts;
}

TEST(StepLog, ReplaysWritesTogetherUnlessTheirOrderMatters) {
  using ::testing::ElementsAre;
  EXPECT_THAT(launches_for({write_to(0), write_to(1), write_to(2)}), ElementsAre(3));
  EXPECT_THAT(launches_for({write_to(0), write_to(1), write_to(0), write_to(1)}),
              ElementsAre(2, 2));
  EXPECT_THAT(launches_for({write_to(0), {Operation::Loop{}}, write_to(1)}), ElementsAre(1, 1, 1));
}

}  // namespace
}  // namespace tarn::loops
