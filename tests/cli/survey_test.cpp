// What `tarn recover` makes of a group whose voters are not those in the map.
#include "cli/survey.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cli/loss_plan.hpp"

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

TEST(Survey, AHistoryThatWasWrittenOffDisplacesNoOther) {
  const std::vector voters{NodeId{0}, NodeId{1}, NodeId{2}};
  for (const bool is_written_off : {false, true}) {
    Survey survey{.map = {.groups = {voters}}};
    const auto holds = [&](NodeId node, const replication::ReplicaStatus& replica) {
      node::NodeStatus status;
      status.store.replicas = {replica};
      survey.nodes.emplace(node, status);
    };
    const replication::ReplicaStatus later{
        .last_index = 9, .commit_index = 9, .members = {voters}, .eras = {{5, 77}}};
    replication::ReplicaStatus returned = later;
    returned.eras.clear();
    returned.is_astray = true;
    returned.is_written_off = is_written_off;
    holds(NodeId{0}, returned);
    holds(NodeId{1}, {});
    holds(NodeId{2}, later);
    survey.groups = {survey_group(survey, GroupId{0})};
    const auto plan = plan_overruling(survey);
    ASSERT_EQ(plan.ok(), !is_written_off);
    EXPECT_TRUE(is_written_off || plan->contains(NodeId{2}));
  }
}

}  // namespace
}  // namespace tarn::cli
