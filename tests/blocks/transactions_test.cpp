#include "blocks/state_fixture.hpp"

namespace tarn::blocks {
namespace {

using Commits = StateTest;

TEST_F(Commits, WritesShowOnlyOnceResolved) {
  const Prepare prepare{kHome, part(call(1), patching(3, 42))};
  succeed(prepare);
  succeed(prepare);
  restart();
  EXPECT_EQ(element(3), 0U);
  succeed(Resolve{kHome, call(1), true});
  EXPECT_EQ(element(3), 42U);

  succeed(put(call(2), 3, 43));
  succeed(prepare);
  succeed(Resolve{kHome, call(1), true});
  EXPECT_EQ(element(3), 43U);
  EXPECT_TRUE(state.transactions().writes().empty());
}

TEST_F(Commits, TheFirstDecisionWins) {
  succeed(Prepare{kHome, part(call(1), patching(0, 1))});
  EXPECT_EQ(value_of(Decide{kHome, call(1), 0, false}), 0U);
  EXPECT_EQ(value_of(Decide{kHome, call(1), 0, true}), 0U);
  succeed(Prepare{kHome, part(call(2), patching(1, 2))});
  EXPECT_EQ(value_of(Decide{kHome, call(2), 0, true}), 1U);
  EXPECT_EQ(value_of(Decide{kHome, call(2), 0, false}), 1U);
  EXPECT_EQ(element(0), 0U);
  EXPECT_EQ(element(1), 2U);
}

TEST_F(Commits, ReadsAreHeldAgainstWritersAndWritesAgainstAll) {
  succeed(Prepare{kHome, part(call(1), patching(1, 1), claim(0, 0))});
  EXPECT_EQ(code_of(put(call(2), 0, 9)), Code::kBusy);
  EXPECT_EQ(code_of(put(call(2), 1, 9)), Code::kBusy);
  EXPECT_EQ(code_of(Prepare{kHome, part(call(3), patching(0, 1))}), Code::kBusy);
  EXPECT_EQ(code_of(Prepare{kHome, part(call(3), {}, claim(0, 1))}), Code::kBusy);
  succeed(Prepare{kHome, part(call(3), patching(2, 1), claim(0, 0))});
  succeed(put(call(2), 5, 9));
}

TEST_F(Commits, AReplacementCannotCoverAnElementWrite) {
  succeed(put(call(1, 8), 0, 9));
  const BlobId blob{call(1)};
  succeed(Stage{kHome, call(1), 0, replacing(0, blob)});
  EXPECT_TRUE(references.held.contains(blob));
  Part staged = part(call(1), {}, claim(0, 0));
  staged.logged_batches = 1;
  EXPECT_EQ(code_of(Prepare{kHome, staged}), Code::kConflict);
  EXPECT_EQ(element(0), 9U);
  EXPECT_TRUE(references.held.empty());
  EXPECT_TRUE(state.is_closed(call(1)));
}

TEST_F(Commits, SeveralWritersStageSideBySide) {
  constexpr std::uint32_t kSecond = Stage::kBatchesPerWriter;
  Part staged = part(call(1), patching(0, 3, 2));
  staged.logged_batches = 2;
  succeed(Stage{kHome, call(1), kSecond, patching(0, 2, 1)});
  succeed(Stage{kHome, call(1), 0, patching(0, 1)});
  succeed(CommitAlone{kHome, staged});
  for (std::uint32_t offset = 0; offset < 3; ++offset) EXPECT_EQ(element(0, offset), offset + 1);

  staged.transaction = call(2);
  succeed(Stage{kHome, call(2), 0, patching(0, 7)});
  succeed(Stage{kHome, call(2), kSecond + 1, patching(0, 7)});
  EXPECT_EQ(code_of(CommitAlone{kHome, staged}), Code::kConflict);
}

TEST_F(Commits, BatchesTakeEffectInOrderAndMustAllBeThere) {
  Part staged = part(call(1), patching(0, 3, 1));
  staged.logged_batches = 2;
  succeed(Stage{kHome, call(1), 1, patching(0, 2)});
  succeed(Stage{kHome, call(1), 0, patching(0, 1)});
  succeed(Stage{kHome, call(1), 1, patching(0, 99)});
  succeed(CommitAlone{kHome, staged});
  EXPECT_EQ(element(0), 2U);
  EXPECT_EQ(element(0, 1), 3U);

  staged.transaction = call(2);
  succeed(Stage{kHome, call(2), 1, patching(0, 7)});
  EXPECT_EQ(code_of(CommitAlone{kHome, staged}), Code::kConflict);
  EXPECT_EQ(element(0), 2U);
}

TEST_F(Commits, OwnWritesCountAsUnchanged) {
  succeed(put(call(1, 8), 0, 9));
  const LogIndex snapshot = state.applied();
  succeed(CommitAlone{kHome, part(call(1), patching(0, 1), claim(snapshot, 0))});
  succeed(CommitAlone{kHome, part(call(2), patching(0, 2), claim(snapshot, 0, {call(1)}))});
  EXPECT_TRUE(state.validate(claim(snapshot, 0, {call(1), call(2)})).ok());
  EXPECT_EQ(state.validate(claim(snapshot, 0, {call(1)})).code, Code::kConflict);
}

TEST_F(Commits, AnOwnPatchDoesNotHideAnotherCallersWrite) {
  succeed(put(call(1, 8), 0, 9, 5));
  succeed(CommitAlone{kHome, part(call(1), patching(0, 1))});
  restart();
  EXPECT_EQ(state.validate(claim(0, 0, {call(1)})).code, Code::kConflict);

  succeed(CommitAlone{kHome, part(call(2), replacing(0, {call(2)}))});
  EXPECT_TRUE(state.validate(claim(0, 0, {call(1), call(2)})).ok());
}

TEST_F(Commits, AClaimMayCoverAHugeArray) {
  Claim everything;
  everything.blocks[kArray].add(0, BlockNumber{1} << 60);
  EXPECT_TRUE(state.validate(everything).ok());
  succeed(put(call(1), BlockNumber{1} << 59, 1));
  EXPECT_EQ(state.validate(everything).code, Code::kConflict);
  everything.since = state.applied();
  succeed(Prepare{kHome, part(call(2), {}, everything)});
  EXPECT_EQ(code_of(put(call(3), 12345, 1)), Code::kBusy);
}

TEST_F(Commits, AbandoningSparesWhatIsPrepared) {
  succeed(Stage{kHome, call(1), 0, replacing(0, {call(1)})});
  succeed(Prepare{kHome, part(call(2), replacing(1, {call(2)}))});
  succeed(Abandon{kHome, {call(1), call(2), call(3)}});
  EXPECT_EQ(references.held, std::multiset{BlobId{call(2)}});
  EXPECT_EQ(code_of(Prepare{kHome, part(call(3), replacing(2, {call(3)}))}), Code::kConflict);
  EXPECT_EQ(value_of(Decide{kHome, call(2), 0, true}), 1U);
}

TEST_F(Commits, LocksStopOthersWritesOnly) {
  const CallId lock = call(1, 9);
  succeed(Lock{kHome, lock, 0, {kArray}});
  restart();
  EXPECT_EQ(code_of(put(call(1), 0, 1)), Code::kBusy);
  EXPECT_EQ(code_of(Prepare{kHome, part(call(2), patching(0, 1))}), Code::kBusy);
  succeed(CommitAlone{kHome, part(call(3), {}, claim(0, 0))});
  Part holders = part(call(2, 9), patching(0, 5));
  holders.locks = lock;
  succeed(CommitAlone{kHome, holders});

  succeed(Unlock{kHome, lock});
  EXPECT_EQ(code_of(Lock{kHome, lock, 0, {kArray}}), Code::kConflict);
  succeed(put(call(1), 0, 1));
}

TEST_F(Commits, ALockKeepsTheArraysBeforeTheOneThatItWaitsFor) {
  succeed(Lock{kHome, call(1), 0, {kSecondArray}});
  const Lock both{kHome, call(2), 0, {kArray, kSecondArray}};
  EXPECT_EQ(code_of(both), Code::kBusy);
  EXPECT_EQ(code_of(Lock{kHome, call(3), 0, {kArray}}), Code::kBusy);
  succeed(Unlock{kHome, call(1)});
  succeed(both);
}

TEST_F(Commits, ADroppedArrayStaysDropped) {
  succeed(CommitAlone{kHome, part(call(1), replacing(0, {call(1)}))});
  succeed(CommitAlone{kHome, part(call(2), replacing(0, {call(2)}))});
  succeed(Prepare{kHome, part(call(3), replacing(1, {call(3)}))});
  succeed(DropArray{kHome, kArray});
  succeed(Resolve{kHome, call(3), true});
  EXPECT_TRUE(references.held.empty());
  restart();
  EXPECT_EQ(state.versions().last_changed(kArray), 0U);
  EXPECT_EQ(code_of(put(call(4), 0, 1)), Code::kNotFound);
  EXPECT_EQ(code_of(Prepare{kHome, part(call(5), patching(0, 1))}), Code::kNotFound);
  EXPECT_EQ(code_of(Lock{kHome, call(6), 0, {kArray}}), Code::kNotFound);
  EXPECT_EQ(state.validate(claim(0, 0)).code, Code::kNotFound);
}

}  // namespace
}  // namespace tarn::blocks
