// Every request that a node serves, and what keeps a user from misusing it.
#include <gmock/gmock.h>

#include "backup/protocol.hpp"
#include "history/protocol.hpp"
#include "net/branch.hpp"
#include "net/failure_detector/failure_detector.hpp"
#include "net/frame.hpp"
#include "net/grid.hpp"
#include "net/handover.hpp"
#include "node/admin_protocol.hpp"
#include "node/disk_shortage.hpp"
#include "node/health/protocol.hpp"
#include "node/program.hpp"
#include "node/program_ids.hpp"
#include "node/request_rows.hpp"
#include "store/blobs/protocol.hpp"
#include "store/blocks/protocol.hpp"
#include "store/blocks/steps.hpp"
#include "store/catalog/allowances.hpp"
#include "store/catalog/protocol.hpp"
#include "store/server/founding.hpp"

namespace tarn::node {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

// Each of these is sent by Bob, and names a call or a program that is not his, or is not
// for users at all.
std::vector<net::Request> to_be_refused(ProgramId anns) {
  const CallId call{};  // The operator's.
  std::vector<net::Request> all;
  const auto add = [&](const auto&... messages) {
    (all.push_back(net::request({}, messages)), ...);
  };
  // Whose call it is, and the right to any arrays.
  add(blocks::Stage{.transaction = call}, blocks::Prepare{}, blocks::CommitAlone{},
      blocks::Decide{}, blocks::Resolve{}, blocks::Forget{}, blocks::Lock{}, blocks::Unlock{},
      blocks::Settle{}, blocks::Renew{.calls = {call}}, blobs::Upload{}, blobs::ReadBack{},
      catalog::Change{}, catalog::Settle{});
  // Whose program it is.
  add(StartWorker{anns}, KeepWorker{anns}, StopWorker{anns}, CancelProgram{anns},
      CheckCancelled{anns});
  // Only for the operator, or for nodes.
  add(CheckFolder{}, server::ForceRecovery{}, server::Greet{}, server::CompareLogs{},
      server::OrderFounding{}, health::Report{}, backup::Run{}, backup::Watch{});
  add(DiskRefused{});  // Only for workers.
  for (const net::Method method : {net::kLinkProbe, net::kCallBack})
    all.push_back({.method = method});
  return all;
}

const std::map<net::Method, const char*> kOpenToUsers{
    {net::kPing, "tells nothing"},
    {net::kDirectPing, "tells nothing"},
    {net::kDetourPing, "only a node's has any effect"},
    {net::kDoubtRelay, "costs one ping"},
    {GetLinkRate::kMethod, "tells no more than timing a transfer would"},
    {net::kHasHeard, "tells no more than a ping of that node would"},
    {net::kBranch, "its calls are made as the user, and its size is bounded"},
    {net::kOpenShortcut, "fails unless it comes from the node's own worker"},
    {net::kShortcutClosed, "is ignored unless it comes from the node's own worker"},
    {net::kShortcutTraffic, "is ignored unless it comes from the node's own worker"},
    {health::Announce::kMethod, "is ignored unless it comes from a node"},
    {health::AwaitHealth::kMethod, "is public"},
    {failure_detector::WatchNodes::kMethod, "is public, and bounded"},
    {GetStatus::kMethod, "leaves out other users' activity"},
    {history::KeepRun::kMethod, "is kept as the user's own, and bounded"},
    {history::ListRuns::kMethod, "runs are private to their user"},
    {history::GetRun::kMethod, "runs are private to their user"},
    {history::AskAboutAbsence::kMethod, "is public"},
    {GetKnownMap::kMethod, "is public"},
    {server::GetStatus::kMethod, "is public"},
    {blobs::GetStatus::kMethod, "is public"},
    {blocks::WasApplied::kMethod, "names are private to their user"},
    {catalog::AskStep::kMethod, "jobs are private to their user"},
    {catalog::ListJobs::kMethod, "jobs are private to their user"},
    {blocks::FreeSpace::kMethod, "names no array, and its class is lowered to the user's"},
    {blocks::GetPatchRoom::kMethod, "names no array"},
    {catalog::GetMap::kMethod, "is public"},
    {catalog::ReadMap::kMethod, "is public"},
    {catalog::GetRightsVersion::kMethod, "is public"},
    {catalog::SpreadDoubts::kMethod, "only has groups hear what the catalog has decided"},
    {catalog::ListDoubted::kMethod, "the directory checks the user's right"},
    {catalog::Pause::kMethod, "the directory checks the user's right"},
    {catalog::ReadCopy::kMethod, "tokens are private to their user"},
    {catalog::WithdrawClaim::kMethod, "is ignored unless the claim is the user's own"},
    {catalog::MakeRoom::kMethod, "takes only the user's own, unless some node is short of room"},
    {catalog::ListUse::kMethod, "gives only the user's own"},
    {catalog::GetUnsaved::kMethod, "gives only the user's own"},
    {catalog::FinishRemoval::kMethod, "only hastens what was decided"}};

class RequestsTest : public ::testing::Test {
 protected:
  Status send_as_bob(const net::Request& request) {
    return bob_.connection()
        .await<Buffer>([&](auto done) {
          bob_.connection().transport().call(
              request, {std::chrono::seconds(30), std::chrono::seconds(60)}, done);
        })
        .status();
  }

  testing::LocalCluster cluster_;
  Program ann_{cluster_, "ann"};
  Program bob_{cluster_, "bob"};
};

TEST_F(RequestsTest, EveryOneHasItsCheck) {
  std::set<net::Method> refused;
  for (const RequestRow& row : request_rows()) refused.insert(row.method);  // See roles_test.cpp.
  for (const net::Request& request : to_be_refused(ann_.id())) {
    const Status status = send_as_bob(request);
    EXPECT_EQ(status.code, Code::kDenied) << request.method << ": " << status.message;
    refused.insert(request.method);
  }
  for (net::Method method = 0; method < 1000; ++method) {
    if (refused.contains(method) || kOpenToUsers.contains(method)) continue;
    const Status status = send_as_bob({.method = method});
    EXPECT_TRUE(status.code == Code::kDenied ||
                status.message.find("does not serve") != std::string::npos)
        << "method " << method
        << " is served to users, and is not listed here with its check: " << status.message;
  }
}

TEST_F(RequestsTest, NoneIsServedToARevokedKey) {
  ASSERT_EQ(cluster_.tarn({"user", "revoke", "bob"}).exit_code, 0);
  // The first may find its connection closed, and not say why.
  ASSERT_TRUE(testing::eventually(
      [&] { return send_as_bob({.method = net::kPing}).code == Code::kDenied; }));
  std::vector<net::Request> requests = to_be_refused(bob_.id());
  for (const auto& [method, why] : kOpenToUsers) requests.push_back({.method = method});
  for (const net::Request& request : requests)
    EXPECT_THAT(send_as_bob(request).message, HasSubstr("revoked")) << request.method;
}

TEST_F(RequestsTest, OnlyTheOperatorChangesUsersAndMembers) {
  Sender bob(cluster_.issue_key("bob"));
  for (const catalog::Edit& edit : {catalog::Edit(catalog::ChangeUser{.user = "ann"}),
                                    catalog::Edit(catalog::ChangeMembers{.drain = NodeId{2}})}) {
    EXPECT_FALSE(bob.edits(edit));
    EXPECT_EQ(bob.last().code, Code::kDenied);
  }
}

TEST_F(RequestsTest, NobodyStartsAWorkerUnderAnothersId) {
  Program operators(cluster_);
  const Buffer executable = Program::probe_worker();
  const auto start = [&](Program& sender, ProgramId id) {
    return sender.call(StartWorker{id, "forged", digest_of(executable.bytes()), executable}).code();
  };
  EXPECT_EQ(start(bob_, operators.id()), Code::kDenied);
  EXPECT_EQ(start(bob_, ann_.id()), Code::kDenied);
  EXPECT_EQ(start(operators, ann_.id()), Code::kDenied);
  EXPECT_EQ(ann_.start().message, "");
}

TEST_F(RequestsTest, ADeadWorkersLastWordsAreItsUsersAlone) {
  ASSERT_EQ(ann_.start().message, "");
  ASSERT_THAT(ann_.probe("die", "secret"), HasSubstr("secret"));
  EXPECT_THAT(bob_.call(KeepWorker{ann_.id()}).status().message, Not(HasSubstr("secret")));
  EXPECT_THAT(bob_.call(Probe{"pid"}, ann_.id()).status().message, Not(HasSubstr("secret")));
  EXPECT_THAT(ann_.keep().message, HasSubstr("secret"));
}

// In a large cluster most of a program's workers are started through other nodes.
TEST_F(RequestsTest, RevokingAKeyEndsAWorkerThatWasStartedThroughAnotherNode) {
  const auto through_node_1 = [&](const auto& message) {
    const net::Branch branch{.patience_ns = 30'000'000'000,
                             .buffers = {wire::encode_flat(message)},
                             .leaves = {{{}, message.kMethod, message.kLane, {0}}}};
    return ann_.connection().await<Buffer>([&](auto done) {
      ann_.connection().transport().call(net::request({NodeId{1}}, branch),
                                         {std::chrono::seconds(30)}, done);
    });
  };
  const Buffer executable = Program::probe_worker();
  ASSERT_TRUE(
      through_node_1(StartWorker{ann_.id(), "far", digest_of(executable.bytes()), executable})
          .ok());
  Program operators(cluster_);
  ASSERT_TRUE(operators.call(KeepWorker{ann_.id()}).ok());
  testing::Process revoking(cluster_.command({testing::built("tarn"), "user", "revoke", "ann"}));
  Status kept;
  EXPECT_TRUE(testing::eventually(
      [&] { return !(kept = operators.call(KeepWorker{ann_.id()}).status()).ok(); }));
  EXPECT_THAT(kept.message, HasSubstr("revoked"));
}

TEST_F(RequestsTest, ACancellationOutlastsAWorkersEnd) {
  ASSERT_EQ(ann_.start().message, "");
  ASSERT_TRUE(ann_.call(StopWorker{ann_.id()}).ok());
  ASSERT_TRUE(ann_.call(CancelProgram{ann_.id()}).ok());
  EXPECT_THAT(ann_.start().message, HasSubstr("cancelled by ann"));
}

TEST_F(RequestsTest, ACancellationHoldsForEverySetOfWorkers) {
  ASSERT_EQ(ann_.call(StartWorker{.program = ann_.id(), .set = 70}).status().message, "");
  ASSERT_TRUE(ann_.call(CancelProgram{ann_.id()}).ok());
  EXPECT_THAT(ann_.call(KeepWorker{address_of_set("ann", ann_.id(), 70)}).status().message,
              HasSubstr("cancelled by ann"));
  EXPECT_THAT(ann_.call(StartWorker{.program = ann_.id(), .set = 1000}).status().message,
              HasSubstr("cancelled by ann"));
}

}  // namespace
}  // namespace tarn::node
