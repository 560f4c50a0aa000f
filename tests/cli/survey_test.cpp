// What `tarn recover` makes of a group whose voters are not those in the map.
#include "cli/survey.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tarn::cli {
namespace {

using ::testing::ElementsAre;

TEST(Survey, AGroupInMidMoveIsVouchedForOnItsOwnVoters) {
  const std::vector mapped{NodeId{0}, NodeId{1}, NodeId{2}};
  const std::vector promoted{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{6}};
  Survey survey{.map = {.groups = {mapped}}};
  const auto restarted = [&](NodeId node, LogIndex last, const std::vector<NodeId>& voters) {
    node::NodeStatus status;
    status.store.replicas = {{.last_index = last, .members = {voters}, .last_term = 1}};
    survey.nodes.emplace(node, status);
  };
  restarted(NodeId{0}, 8, mapped);
  restarted(NodeId{1}, 9, promoted);
  EXPECT_FALSE(survey_group(survey, GroupId{0}).can_be_vouched_for());

  restarted(NodeId{6}, 9, promoted);
  const GroupSurvey group = survey_group(survey, GroupId{0});
  EXPECT_TRUE(group.can_be_vouched_for());
  EXPECT_THAT(group.recovering(), ElementsAre(NodeId{0}, NodeId{1}, NodeId{6}));
  EXPECT_THAT(group.silent(), ElementsAre(NodeId{2}));
}

}  // namespace
}  // namespace tarn::cli
