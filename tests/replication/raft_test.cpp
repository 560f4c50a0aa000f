// Interleavings that need each message placed by hand: promises that outlive their maker.
#include "store/replication/raft.hpp"

#include <gtest/gtest.h>

namespace tarn::replication {
namespace {

enum Name : std::uint32_t { kA, kB, kC, kD, kR };
using Names = std::initializer_list<Name>;
constexpr Names kAll = {kA, kB, kC, kD, kR};

// Five cores with instant disks. Node A leads at first.
class FiveCores : public testing::Test {
 protected:
  FiveCores() {
    for (const Name name : kAll) start_empty(name);
    talk(kAll);
  }

  void start_empty(Name name, Condition condition = Condition::kIntact) {
    Stored stored{.condition = condition};
    Membership members;
    for (const Name voter : kAll) members.voters.push_back(NodeId{voter});
    stored.entries.reset({}, members);
    cores_[name] = std::make_unique<Raft>(NodeId{name}, options_, ++starts_ << 32U, stored);
  }

  // Puts another process at the node's address, and gives the one that was there.
  std::unique_ptr<Raft> swap(Name name, std::unique_ptr<Raft> other = nullptr) {
    return std::exchange(cores_[name], std::move(other));
  }

  Raft& core(Name name) { return *cores_[name]; }

  void flush(Name name) {
    core(name).hurry();
    while (const auto update = core(name).take_update()) {
      is_stored_whole[name] = update->whole;
      if (name != hung_disk) core(name).on_saved();
    }
    for (Outgoing& outgoing : core(name).take_messages()) {
      in_flight_[{name, number(outgoing.to)}].push_back(std::move(outgoing.message));
    }
  }

  std::vector<Message> take(Name from, Name to) {
    flush(from);
    return std::exchange(in_flight_[{from, to}], {});
  }

  void give(Name from, Name to, const std::vector<Message>& messages) {
    for (const Message& message : messages) core(to).receive(NodeId{from}, message);
  }

  void ask(Name from, Name to) {
    give(from, to, take(from, to));
    give(to, from, take(to, from));
  }

  void ask_without_entries(Name from, Name to) {
    for (Message& message : take(from, to)) {
      if (auto* append = std::get_if<Append>(&message.body)) append->entries.clear();
      give(from, to, {message});
    }
    give(to, from, take(to, from));
  }

  void talk(Names names) {
    for (int pass = 0; pass < 10; ++pass) {
      for (const Name from : names) {
        for (const Name to : names) give(from, to, take(from, to));
      }
    }
  }

  void time_out(Name name) {
    for (int tick = 0; tick < 2 * options_.election_ticks; ++tick) core(name).tick();
    flush(name);
  }

  void lose_everything_in_flight() { in_flight_.clear(); }

  std::optional<Name> hung_disk;
  std::map<Name, bool> is_stored_whole;

 private:
  HostOptions options_;
  std::uint64_t starts_ = 0;
  std::map<Name, std::unique_ptr<Raft>> cores_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<Message>> in_flight_;
};

TEST_F(FiveCores, AForgottenAcknowledgementDoesNotCompleteAMajority) {
  const auto index = core(kA).propose(Buffer::copy_of("x"));
  ASSERT_TRUE(index.ok());
  ask(kA, kR);
  start_empty(kR);
  talk({kR, kB, kC, kD});

  // A holds answers from itself, B and R, but only two of them have the entry.
  talk({kA, kB});
  EXPECT_LT(core(kA).commit(), *index);
  talk({kA, kB, kC});
  EXPECT_EQ(core(kA).commit(), *index);
}

TEST_F(FiveCores, ARepairedLogIsStoredAsWholeOnlyOnceItsFloorIsApplied) {
  ASSERT_TRUE(core(kA).propose(Buffer::copy_of("x")).ok());
  for (const Name name : {kB, kC, kD}) give(kA, name, take(kA, name));
  start_empty(kR, Condition::kDamaged);
  talk({kR, kB, kC, kD});
  for (int tick = 0; tick < 2; ++tick) {
    core(kA).tick();
    talk({kA, kR});
  }
  ASSERT_TRUE(core(kR).caught_up());
  EXPECT_FALSE(is_stored_whole[kR]);
  talk(kAll);
  core(kA).tick();
  talk(kAll);
  EXPECT_TRUE(is_stored_whole[kR]);
}

TEST(Births, ThatACheckpointRepeatsDoNotVouchForTheChild) {
  const HostOptions options;
  Stored stored{.condition = Condition::kIntact, .term = 1, .commit = 9};
  stored.entries.reset({1, 9}, {.voters = {NodeId{0}, NodeId{1}, NodeId{2}}});
  const Raft parent(NodeId{0}, options, 1, stored);
  EXPECT_EQ(parent.condition_of_birth_at(9), Condition::kDamaged);
  EXPECT_EQ(parent.condition_of_birth_at(10), Condition::kIntact);
}

TEST(Births, ThatFollowAnAcceptedLossDoNotVouchForTheChild) {
  const HostOptions options;
  Raft child(NodeId{0}, options, 1, {});
  child.assume_voters({NodeId{0}}, false);
  ASSERT_TRUE(child.force_recovery(true));
  ASSERT_TRUE(child.is_unborn());
  child.assume_birth({.index = 9, .members = {.voters = {NodeId{0}}}}, Condition::kDamaged);
  EXPECT_FALSE(std::get<Checkpoint>(child.take_checkpoint({})).update.whole);
}

TEST_F(FiveCores, AProcessThatWakesAfterItsSuccessorStartedCompletesNoMajority) {
  std::unique_ptr<Raft> hung = swap(kR);
  start_empty(kR);
  talk(kAll);
  ASSERT_TRUE(core(kR).caught_up());

  swap(kR, std::move(hung));
  const auto index = core(kA).propose(Buffer::copy_of("x"));
  ASSERT_TRUE(index.ok());
  for (int tick = 0; tick < 3; ++tick) {
    core(kA).tick();
    talk({kA, kB, kR});
  }
  EXPECT_LT(core(kA).commit(), *index);
  EXPECT_FALSE(core(kR).caught_up());
  // With enough peers in reach, it takes its place back as any restarted replica would.
  core(kR).tick();
  core(kA).tick();
  talk(kAll);
  EXPECT_TRUE(core(kR).caught_up());
}

TEST_F(FiveCores, AReplicaIsHeardThoughItsPredecessorsQueryCameLate) {
  start_empty(kR);
  const std::vector<Message> late = take(kR, kA);
  lose_everything_in_flight();
  start_empty(kR);
  give(kR, kA, take(kR, kA));
  give(kR, kA, late);
  take(kA, kR);
  for (int tick = 0; tick < 3; ++tick) {
    for (const Name name : {kA, kR}) core(name).tick();
    talk(kAll);
  }

  const auto index = core(kA).propose(Buffer::copy_of("x"));
  ASSERT_TRUE(index.ok());
  talk({kA, kB, kR});
  EXPECT_EQ(core(kA).commit(), *index);
}

TEST_F(FiveCores, ASuccessorIsElectedByVotersThatHaveNotHeardOfTheHandover) {
  ASSERT_TRUE(core(kA).hand_over(NodeId{kB}).ok());
  ASSERT_EQ(core(kA).leader(), nullptr);
  give(kA, kB, take(kA, kB));
  talk({kB, kC, kD});
  EXPECT_NE(core(kB).leader(), nullptr);
}

TEST_F(FiveCores, AForgottenVoteDoesNotCompleteAMajority) {
  for (const Name name : {kB, kC, kR}) time_out(name);
  lose_everything_in_flight();
  time_out(kD);
  const Term term = core(kD).term();
  take(kB, kD);
  ask(kD, kB);
  ask(kD, kR);
  ASSERT_EQ(core(kD).term(), term + 1);
  const std::vector<Message> delayed_request = take(kD, kB);
  ask(kD, kR);
  ASSERT_EQ(core(kR).term(), term + 1);

  // R recovers from three that have not heard of the election.
  start_empty(kR);
  for (const Name name : {kA, kB, kC}) ask(kR, name);
  ASSERT_EQ(core(kR).term(), term);

  give(kD, kB, delayed_request);
  give(kB, kD, take(kB, kD));
  EXPECT_EQ(core(kD).leader(), nullptr);
}

TEST_F(FiveCores, ReportsMadeForAnEarlierIncarnationAreIgnored) {
  start_empty(kR);
  std::map<Name, std::vector<Message>> old_reports;
  for (const Name name : {kB, kC, kD}) {
    give(kR, name, take(kR, name));
    old_reports[name] = take(name, kR);
  }
  start_empty(kR);
  for (const auto& [name, reports] : old_reports) give(name, kR, reports);
  EXPECT_EQ(core(kR).term(), 0);
  for (const Name name : {kB, kC, kD}) ask(kR, name);
  EXPECT_EQ(core(kR).term(), core(kB).term());
}

TEST_F(FiveCores, AReadIsNotConfirmedByAnEarlierRound) {
  core(kA).tick();
  for (const Name name : {kB, kC}) give(kA, name, take(kA, name));
  const auto round = core(kA).begin_read();
  ASSERT_TRUE(round.ok());
  for (const Name name : {kB, kC}) give(name, kA, take(name, kA));
  EXPECT_LT(core(kA).leader()->confirmed_round(), *round);
  talk({kA, kB, kC});
  EXPECT_GE(core(kA).leader()->confirmed_round(), *round);
}

TEST_F(FiveCores, AnEntryIsNotAcknowledgedBeforeItIsSaved) {
  const auto index = core(kA).propose(Buffer::copy_of("x"));
  ASSERT_TRUE(index.ok());
  ask(kA, kB);
  core(kA).tick();
  give(kA, kC, take(kA, kC));
  ASSERT_TRUE(core(kC).take_update());
  for (const Outgoing& reply : core(kC).take_messages()) give(kC, kA, {reply.message});
  EXPECT_LT(core(kA).commit(), *index);
  core(kC).on_saved();
  give(kC, kA, take(kC, kA));
  EXPECT_EQ(core(kA).commit(), *index);
}

TEST_F(FiveCores, AReplicaThatHasNotCaughtUpConfirmsNoRead) {
  start_empty(kR);
  talk({kR, kB, kC, kD});
  const auto round = core(kA).begin_read();
  ASSERT_TRUE(round.ok());
  for (int pass = 0; pass < 4; ++pass) {
    ask(kA, kB);
    ask_without_entries(kA, kR);
  }
  EXPECT_LT(core(kA).leader()->confirmed_round(), *round);
  core(kA).tick();
  talk({kA, kB, kR});
  EXPECT_GE(core(kA).leader()->confirmed_round(), *round);
}

TEST_F(FiveCores, AnEntryOfAnEarlierTermIsNotCommittedByCounting) {
  const auto index = core(kA).propose(Buffer::copy_of("x"));
  ASSERT_TRUE(index.ok());
  for (const Name name : {kB, kC, kD}) give(kA, name, take(kA, name));
  for (const Name name : {kC, kD, kB}) time_out(name);
  lose_everything_in_flight();
  core(kB).tick();
  for (int pass = 0; pass < 6; ++pass) {
    for (const Name name : {kC, kD}) ask_without_entries(kB, name);
  }
  ASSERT_NE(core(kB).leader(), nullptr);
  EXPECT_LT(core(kB).commit(), *index);
  core(kB).tick();
  talk({kB, kC, kD});
  EXPECT_GT(core(kB).commit(), *index);
}

TEST_F(FiveCores, AFollowerWhoseDiskHangsIsSentOneWindowAtMost) {
  hung_disk = kR;
  const Buffer command = Buffer::adopt(std::string(100'000, 'x'));
  for (int i = 0; i < 1000; ++i) {
    ASSERT_TRUE(core(kA).propose(command).ok());
    talk(kAll);
    core(kA).trim();
  }
  EXPECT_GT(core(kA).commit(), 1000);
  EXPECT_LE(core(kR).entries().last().index, HostOptions{}.window_bytes / command.size() + 2);
}

TEST_F(FiveCores, ALeaderWhoseDiskHangsHandsOverForGood) {
  hung_disk = kA;
  ASSERT_TRUE(core(kA).propose(Buffer::copy_of("x")).ok());
  const Term term = core(kA).term();
  for (int tick = 0; tick < 200; ++tick) {
    for (const Name name : kAll) core(name).tick();
    talk(kAll);
  }
  EXPECT_NE(core(kB).leader(), nullptr);
  EXPECT_EQ(core(kB).term(), term + 1);
}

// A peer that sends nonsense may spoil the group, but must not stop the process.
TEST_F(FiveCores, GarbledMessagesBreakNoInvariant) {
  std::mt19937_64 random(1);
  const auto any = [&] { return static_cast<Name>(random() % kAll.size()); };
  int understood = 0;
  for (int step = 0; step < 200'000; ++step) {
    if (step % 200 == 0) {
      for (const Name name : kAll) start_empty(name);
      lose_everything_in_flight();
      talk(kAll);
    }
    const Name from = any();
    const Name to = any();
    if (from == to) continue;
    if (random() % 4 == 0) core(from).tick();
    std::ignore = core(from).propose(Buffer::copy_of("x"));
    for (const Message& message : take(from, to)) {
      std::string bytes(wire::encode_flat(message).text());
      if (random() % 4 == 0)
        bytes[random() % bytes.size()] ^= static_cast<char>(1U << random() % 8);
      const auto garbled = wire::decode<Message>(Buffer::adopt(std::move(bytes)));
      if (!garbled) continue;
      ++understood;
      give(from, to, {*garbled});
      ASSERT_LE(core(to).commit(), core(to).entries().last().index);
    }
  }
  EXPECT_GT(understood, 50'000);
}

}  // namespace
}  // namespace tarn::replication
