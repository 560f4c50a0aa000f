// The catalog finds out by itself what became of an extension, and ages things by no wall clock.
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

class Extensions : public StoreTest {
 protected:
  void SetUp() override {
    found({0, 1, 2});
    const Caller admin = connect("");
    ASSERT_THAT(run(admin, &Client::change_user, catalog::ChangeUser{.user = "ann"}), IsOk());
    const catalog::LayoutSpec line{.deal = {.cell = {0, 0, 0, 1}, .run = 1}};
    array = run(connect(), &Client::create, catalog::ArrayInfo{.name = "a", .layout = line})->id;
  }

  // Gives what the step would then commit.
  Result<Commit> claim(const Caller& caller, const std::string& label, blocks::Bits value) {
    const std::string step = extension(label);
    Commit commit = patching(caller.client.begin({}, step), array, {GroupId{0}, kNew}, value);
    const catalog::Amend amend{array, 1, 2, {}, {}, catalog::Decider{step, commit.transaction.id}};
    const Result<Nothing> claimed = run(caller, &Client::amend, amend);
    if (!claimed.ok()) return claimed.status();
    return commit;
  }

  Index length(const Caller& caller) { return run(caller, &Client::open, "a")->layout.length(); }

  static constexpr GroupId kNew{1};
  ArrayId array{};
};

TEST_F(Extensions, TheCommitAloneDecides) {
  const Caller ann = connect();
  const Caller admin = connect("");
  Result<Commit> commit = claim(ann, "day", 7);
  ASSERT_THAT(commit, IsOk());
  world.run_for(2s);
  EXPECT_EQ(length(admin), 1);
  ASSERT_THAT(run(ann, &Client::commit, std::move(*commit)), IsOk());
  EXPECT_EQ(length(admin), 2);
  EXPECT_EQ(run(admin, &Client::list, "")->front().layout.length(), 2);
  EXPECT_EQ(claim(admin, "rival", 8).code(), Code::kConflict);
}

TEST_F(Extensions, OneWhoseReplyIsLostShowsAfterARestartOfAllNodes) {
  const Caller ann = connect();
  Result<Commit> commit = claim(ann, "day", 7);
  ASSERT_THAT(commit, IsOk());
  ASSERT_THAT(run(ann, &Client::commit, std::move(*commit)), IsOk());
  for (const catalog::Member& member : first.members) crash(member.id);
  for (const catalog::Member& member : first.members) start_node(member.id);
  world.run_for(3s);
  EXPECT_EQ(length(connect("")), 2);
}

TEST_F(Extensions, OneThatAnotherUserOvertakesCanNeverWrite) {
  const Caller ann = connect();
  const Caller admin = connect("");
  Result<Commit> stalled = claim(ann, "day", 7);
  ASSERT_THAT(stalled, IsOk());
  Result<Commit> rival = claim(admin, "day", 8);
  ASSERT_THAT(rival, IsOk());
  ASSERT_THAT(run(admin, &Client::commit, std::move(*rival)), IsOk());
  EXPECT_FALSE(run(ann, &Client::commit, std::move(*stalled)).ok());
  EXPECT_THAT(get(admin, array, kNew), Gives(8));
  EXPECT_EQ(claim(ann, "day", 7).code(), Code::kConflict);
}

TEST_F(Extensions, OneThatAnEditInterruptsMayTryAgain) {
  const Caller ann = connect();
  Result<Commit> stalled = claim(ann, "day", 7);
  ASSERT_THAT(stalled, IsOk());
  EXPECT_THAT(run(connect(""), &Client::set_attributes, catalog::SetAttributes{"a"}), IsOk());
  EXPECT_FALSE(run(ann, &Client::commit, std::move(*stalled)).ok());
  Result<Commit> again = claim(ann, "day", 7);
  ASSERT_THAT(again, IsOk());
  EXPECT_THAT(run(ann, &Client::commit, std::move(*again)), IsOk());
  EXPECT_EQ(length(ann), 2);
}

TEST_F(Extensions, APauseHoldsOthersEditsBackForAMoment) {
  const Caller ann = connect();
  const Caller admin = connect("");
  const auto edit_waits = [&](const Caller& pauser, std::uint64_t token, std::uint64_t own) {
    EXPECT_THAT(run(pauser, &Client::pause, catalog::Pause{token, {array}}), IsOk());
    const Time began = ann.process.now();
    const catalog::Amend edit{array, 1, 1, {{"units", "K"}}, {}, {}, own};
    EXPECT_THAT(run(ann, &Client::amend, edit), IsOk());
    const Duration waited = ann.process.now() - began;
    EXPECT_LT(waited, catalog::Pause::kLongest + 1s);
    EXPECT_THAT(run(pauser, &Client::pause, catalog::Pause{token}), IsOk());
    return waited > 1s;
  };
  EXPECT_FALSE(edit_waits(ann, 1, 1));
  EXPECT_TRUE(edit_waits(ann, 2, 0));
  EXPECT_TRUE(edit_waits(admin, 3, 3));
  ASSERT_THAT(run(admin, &Client::change_user, catalog::ChangeUser{.user = "bob"}), IsOk());
  EXPECT_FALSE(edit_waits(connect("bob"), 4, 0));  // He may not read it.
}

TEST_F(Extensions, OnlyAnOwnersPauseIsKeptAndOnlyWhileItIsSentAgain) {
  using enum catalog::Pause::Kind;
  const Caller ann = connect();
  const Caller admin = connect("");
  const auto is_behind = [&](const Caller& caller, std::uint64_t token, auto kind) {
    return run(caller, &Client::pause, catalog::Pause{token, {array}, kind})->is_behind;
  };
  ASSERT_THAT(run(admin, &Client::change_user, catalog::ChangeUser{.user = "bob"}), IsOk());
  ASSERT_THAT(run(ann, &Client::share, "a", "bob", Right::write), IsOk());
  EXPECT_FALSE(is_behind(connect("bob"), 1, kKept));
  EXPECT_FALSE(is_behind(ann, 2, kKept));
  for (int k = 0; k < 8; ++k) {
    EXPECT_TRUE(is_behind(admin, 3, kKept));
    EXPECT_FALSE(is_behind(ann, 2, kKept));
    world.run_for(1s);
  }
  world.run_for(catalog::Pause::kLongest);
  EXPECT_FALSE(is_behind(admin, 0, kQuestion));
}

class Ages : public StoreTest {
 protected:
  Ages() { found({0, 1, 2}); }

  sim::Process& process(NodeId node) { return *world.node(node); }
};

TEST_F(Ages, ALeasedArrayOutlastsAClockThatJumpsButNotItsLease) {
  const std::string name = ".pending/leased/" + std::string(24, 'a');
  const Caller admin = connect("");
  create(admin, name);
  for (const catalog::Member& member : first.members) process(member.id).jump_wall_clock(48h);
  world.run_for(10min);
  EXPECT_THAT(run(admin, &Client::open, name), IsOk());
  world.run_for(4min);
  EXPECT_EQ(run(admin, &Client::open, name).code(), Code::kNotFound);
}

TEST_F(Ages, EndWhenAClusterThatNoProgramUsesIsAboutToStop) {
  const std::string token(24, 'a');
  const Caller admin = connect("");
  const auto tidy = [&] {
    for (const auto& [node, server] : servers) server->tidy();
    world.run_for(200ms);
  };
  const std::vector<std::string> names{".pending/leased/" + token, ".coordinates/" + token, "kept"};
  for (const std::string& name : names)
    ASSERT_THAT(fill(admin, create(admin, name), GroupId{0}, 1), IsOk());
  tidy();
  for (const std::string& name : names) EXPECT_THAT(run(admin, &Client::open, name), IsOk());
  for (int round = 0; round < 4; ++round) tidy();
  for (const std::string& name : names)
    EXPECT_EQ(run(admin, &Client::open, name).ok(), name == "kept");
  for (const auto& [node, server] : servers) EXPECT_EQ(server->status().blobs.blobs_held, 1);
}

TEST_F(Ages, ACallerWhoseClockIsDaysSlowIsServed) {
  const Caller early = connect("");
  const std::uint32_t born_s = early.process.unix_seconds();
  const ArrayId array = create(early, "a");
  ASSERT_THAT(add(early, array, GroupId{0}, 1), IsOk());
  for (int hour = 0; hour < 30; ++hour) {
    for (const catalog::Member& member : first.members) process(member.id).jump_steady_clock(1h);
    for (const catalog::Member& member : first.members) process(member.id).jump_wall_clock(1h);
    world.run_for(15s);
  }
  const Caller slow = connect("");
  slow.process.jump_wall_clock(
      std::chrono::seconds(std::int64_t{born_s} - slow.process.unix_seconds()));
  create(slow, "b");
  EXPECT_THAT(add(slow, array, GroupId{0}, 1), IsOk());
}

}  // namespace
}  // namespace tarn::store
