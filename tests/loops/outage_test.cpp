#include "caller/loops/outage.hpp"

#include <gmock/gmock.h>

namespace tarn::loops {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

// Node K answers from round K on, counting from 0.
class Outage : public ::testing::Test {
 protected:
  std::vector<NodeId> back(std::vector<NodeId> suspects, std::size_t members) {
    return back_after_outage(std::move(suspects), members, [this](std::vector<NodeId> nodes) {
      std::erase_if(nodes, [&](NodeId node) { return number(node) <= rounds; });
      ++rounds;
      return nodes;
    });
  }

  std::uint32_t rounds = 0;
};

TEST_F(Outage, AFewSuspectsCostNoWait) {
  EXPECT_THAT(back({NodeId{0}, NodeId{1}}, 6), IsEmpty());
  EXPECT_EQ(rounds, 0);
}

TEST_F(Outage, NodesThatReturnOneAfterAnotherAreAllAwaited) {
  EXPECT_THAT(back({NodeId{0}, NodeId{1}, NodeId{2}}, 6),
              UnorderedElementsAre(NodeId{0}, NodeId{1}, NodeId{2}));
  EXPECT_EQ(rounds, 3);
}

TEST_F(Outage, ANodeThatStaysAwayIsNotAwaited) {
  EXPECT_THAT(back({NodeId{0}, NodeId{9}}, 3), ElementsAre(NodeId{0}));
  EXPECT_EQ(rounds, 2);
}

}  // namespace
}  // namespace tarn::loops
