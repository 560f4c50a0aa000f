// Keys, private arrays and limits, through real programs.
#include "sharing/two_users.hpp"

namespace tarn::testing {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

TEST_F(TwoUsers, AnArrayIsPrivateUntilItIsShared) {
  EXPECT_EQ(run(tenant(ann, "sum", "a")).out, kSum);
  EXPECT_EQ(run(tenant(cluster.config(), "sum", "a")).out, kSum);
  EXPECT_THAT(run(tenant(bob, "sum", "a")), fails_saying("has not shared it with bob"));
  EXPECT_EQ(run(tenant(bob, "list", "")).out, "");
  EXPECT_THAT(tarn_as(bob, {"share", "a", "bob"}), fails_saying("belongs to ann"));
  EXPECT_THAT(tarn_as(ann, {"share", "a", "bobb"}), fails_saying("there is no user bobb"));

  EXPECT_THAT(tarn_as(ann, {"share", "a", "bob"}).out, HasSubstr("bob may read\n"));
  EXPECT_EQ(run(tenant(bob, "list", "")).out, "a\n");
  EXPECT_EQ(run(tenant(bob, "sum", "a")).out, kSum);
  EXPECT_THAT(run(tenant(bob, "fill", "a")), fails_saying("bob may not write"));

  EXPECT_THAT(tarn_as(ann, {"share", "a", "bob", "--write"}), succeeds());
  EXPECT_THAT(run(tenant(bob, "fill", "a")), succeeds());
  EXPECT_THAT(run(tenant(bob, "remove", "a")), fails_saying("belongs to ann"));
}

TEST_F(TwoUsers, OnlyAWriterMayLock) {
  ASSERT_THAT(run(tenant(ann, "publish", "a")), succeeds());
  EXPECT_THAT(run(tenant(bob, "lock", "a")),
              fails_saying("tarn::exclusive needs the right to write each array, and bob may not"));
  EXPECT_EQ(run(tenant(ann, "lock", "a")).out, "2\n");
  ASSERT_THAT(tarn_as(ann, {"share", "a", "bob", "--write"}), succeeds());
  EXPECT_EQ(run(tenant(bob, "lock", "a")).out, "2\n");
}

TEST_F(TwoUsers, UnsharingStopsARunningReader) {
  ASSERT_THAT(run(tenant(ann, "publish", "a")), succeeds());
  Process reader(tenant(bob, "sum-forever", "a"));
  ASSERT_TRUE(eventually([&] { return reader.out().starts_with(kSum); }));
  EXPECT_THAT(tarn_as(ann, {"share", "a", "--everybody", "--stop"}).out, HasSubstr("is private"));
  EXPECT_THAT(reader.wait(), fails_saying("bob may not read"));
}

TEST_F(TwoUsers, UnsharingAndRevokingNeedOnlyAMajority) {
  ASSERT_THAT(tarn_as(ann, {"share", "a", "bob"}), succeeds());
  cluster.kill(2);
  EXPECT_THAT(tarn_as(ann, {"share", "a", "bob", "--stop"}), succeeds());
  EXPECT_THAT(tarn_as(bob, {"stats", "a"}), fails_saying("has not shared it"));
  EXPECT_THAT(cluster.tarn({"user", "revoke", "bob"}), succeeds());
}

TEST_F(TwoUsers, ARevokedKeyStopsItsProgramAndStaysRevoked) {
  Process program(tenant(ann, "hang", "a"));
  ASSERT_TRUE(runs_a_loop());
  EXPECT_THAT(tarn_as(bob, {"user", "revoke", "ann"}), fails_saying("only the operator"));
  EXPECT_THAT(cluster.tarn({"user", "revoke", "ann"}), succeeds());
  EXPECT_THAT(tarn_as(ann, {"status"}), fails_saying("revoked"));
  EXPECT_THAT(program.wait(), fails_saying("revoked"));

  for (int node = 0; node < cluster.size(); ++node) cluster.kill(node);
  cluster.restart();
  EXPECT_THAT(run(tenant(ann, "sum", "a")), fails_saying("revoked"));
  EXPECT_THAT(run(tenant(bob, "create", "b")), succeeds());
}

TEST_F(TwoUsers, ANewKeyReplacesTheOldAndKeepsTheArrays) {
  const Scratch scratch;
  ASSERT_THAT(cluster.tarn({"user", "key", "ann", "--to", scratch.path() / "new"}), succeeds());
  EXPECT_THAT(run(tenant(ann, "sum", "a")), fails_saying("revoked"));
  const std::string renewed = scratch.path() / "new/cluster.toml";
  EXPECT_THAT(cluster.tarn({"user", "key", "ann", "--to", scratch.path()}), fails_saying("empty"));
  EXPECT_EQ(run(tenant(renewed, "sum", "a")).out, kSum);
  EXPECT_FALSE(std::filesystem::exists(scratch.path() / "new/node.key"));
}

TEST_F(TwoUsers, AQuotaLimitsOnlyItsUser) {
  EXPECT_THAT(tarn_as(ann, {"user", "quota", "ann", "1T"}), fails_saying("only the operator"));
  ASSERT_THAT(cluster.tarn({"user", "quota", "ann", "2M"}), succeeds());
  EXPECT_THAT(run(tenant(ann, "create", "b")), succeeds());
  EXPECT_THAT(run(tenant(ann, "create", "c")), fails_saying("has 0 left of a quota"));
  EXPECT_THAT(cluster.tarn({"user", "list"}).out, ContainsRegex("ann +valid +2.0 MiB +2.0 MiB"));
  EXPECT_THAT(run(tenant(bob, "create", "d")), succeeds());
  EXPECT_THAT(run(tenant(ann, "remove", "b")), succeeds());
  EXPECT_THAT(run(tenant(ann, "create", "c")), succeeds());
}

TEST_F(TwoUsers, ABodyThatTakesTooMuchMemoryFailsItsLoop) {
  EXPECT_THAT(run(tenant(ann, "hoard", "a")), fails_saying("more than 64 MiB of memory"));
  EXPECT_EQ(run(tenant(ann, "sum", "a")).out, kSum);
}

TEST_F(TwoUsers, AProgramThatIsOutOfDescriptorsIsToldSo) {
  EXPECT_THAT(run(tenant(ann, "crowded", "a")), fails_saying("run out of file descriptors"));
}

TEST_F(TwoUsers, CancellingFailsTheLoopAndSavesNothing) {
  Process program(tenant(ann, "hang", "a"));
  ASSERT_TRUE(runs_a_loop());
  EXPECT_THAT(tarn_as(bob, {"cancel", "tenant"}), fails_saying("another user's"));
  EXPECT_THAT(tarn_as(ann, {"cancel", "tenant"}), succeeds());
  EXPECT_THAT(program.wait(), fails_saying("cancelled by ann"));
  EXPECT_EQ(run(tenant(ann, "sum", "a")).out, kSum);
}

}  // namespace
}  // namespace tarn::testing
