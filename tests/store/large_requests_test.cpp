// Commits that have read millions of scattered blocks, or write very many small ones; and
// crowds of writers.
#include "store/blobs/protocol.hpp"
#include "store/client/claims.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

constexpr GroupId kRead{2};
constexpr GroupId kUnread{3};
constexpr GroupId kWritten{5};

class LargeRequests : public StoreTest {
 protected:
  LargeRequests() : ann(found_and_connect()), array(create(ann, "a")) {}

  Caller found_and_connect() {
    found({0, 1, 2});
    return connect();
  }

  // Every other block, from block 0.
  Unchanged scattered(const Snapshot& snapshot, BlockNumber count) const {
    Unchanged claim{snapshot.index};
    for (BlockNumber k = 0; k < count; ++k) claim.blocks[array].add(2 * k);
    return claim;
  }
  Snapshot snapshot() {
    return *run(ann, &Client::snapshot, Scope{{array, {kRead, kUnread}}}, blocks::HandleLengths{},
                std::nullopt);
  }

  Caller ann;
  ArrayId array;
};

TEST_F(LargeRequests, ReadsThatWouldFillALogEntryAreCommitted) {
  const Snapshot before = snapshot();
  Commit commit = patching(ann.client.begin(kWritten), array, {kWritten}, 7);
  commit.reads = scattered(before, 2'200'000);
  EXPECT_THAT(run(ann, &Client::commit, commit), IsOk());
  EXPECT_THAT(get(ann, array, kWritten), Gives(7));
}

TEST_F(LargeRequests, ScatteredReadsAreValidatedExactly) {
  const Snapshot before = snapshot();
  const Unchanged claim = scattered(before, 300'000);
  ASSERT_THAT(fill(ann, array, kUnread, 1), IsOk());
  EXPECT_THAT(run(ann, &Client::validate, claim), IsOk());
  ASSERT_THAT(fill(ann, array, kRead, 1), IsOk());
  EXPECT_EQ(run(ann, &Client::validate, claim).code(), Code::kConflict);
  Commit commit = patching(ann.client.begin(kWritten), array, {kWritten}, 7);
  commit.reads = claim;
  EXPECT_EQ(run(ann, &Client::commit, commit).code(), Code::kConflict);
}

// More than a node would lease one by one. The groups give zeros for arrays that are yet to be
// made.
class ManyArrays : public StoreTest {
 protected:
  ManyArrays() : admin(found_and_connect()), low(create(admin, "a")) {
    for (std::uint64_t id = number(low); id <= number(high); ++id)
      for (std::uint32_t group = 0; group < first.groups.size(); ++group)
        scope[ArrayId{id}].push_back(GroupId{group});
  }

  Caller found_and_connect() {
    found({0, 1, 2});
    return connect("");
  }

  Caller admin;
  ArrayId low;
  ArrayId high{number(low) + 60'000};
  Scope scope;
};

TEST_F(ManyArrays, AreObservedInPartsAtOneInstantAndKeptForABackup) {
  const Caller writer = connect("");
  blocks::Bits saved = 0;
  std::function<void()> write = [&] {
    Commit commit = patching(writer.client.begin(kRead), low, {kRead}, saved + 1);
    commit.staged.merge(patching(commit.transaction, high, {kWritten}, saved + 1).staged);
    writer.client.commit(commit, [&](const auto& end) {
      EXPECT_THAT(end, IsOk());
      if (++saved < 5) write();
    });
  };
  std::size_t largest = 0;
  admin.tap.loses = [&](const net::Request& request) {
    largest = std::max(largest, size_of(request.payload));
    return false;
  };
  admin.client.mark_as_backup();
  write();
  const auto snapshot = run(admin, &Client::snapshot, scope, blocks::HandleLengths{}, std::nullopt);
  ASSERT_THAT(snapshot, IsOk());
  ASSERT_TRUE(world.run_until([&] { return saved == 5; }, 60s));
  const blocks::Bits seen = *read_at(admin, *snapshot, low, kRead);
  ASSERT_THAT(add(writer, high, kWritten, 100), IsOk());
  world.run_for(30s);
  EXPECT_THAT(read_at(admin, *snapshot, high, kWritten), Gives(seen));
  EXPECT_LT(largest, 64 << 10);
  admin.tap.loses = nullptr;
}

TEST(CoarseClaims, AreSmallAndCoverAllThatWasRead) {
  Unchanged claim;
  std::uint64_t block = 0;
  for (std::uint64_t k = 0; k < 200'000; ++k, block += 4 + k * k % 1009)
    claim.blocks[ArrayId{1 + k % 2}].add(block, block + 1 + k % 3);
  const Unchanged coarse = coarsened(claim);
  std::size_t runs = 0;
  for (const auto& [array, blocks] : claim.blocks) {
    EXPECT_TRUE(blocks.without(coarse.blocks.at(array)).empty());
    runs += coarse.blocks.at(array).runs().size();
  }
  EXPECT_THAT(runs, testing::AllOf(testing::Gt(60'000), testing::Lt(66'000)));
}

TEST_F(LargeRequests, TinyUploadsWaitTheirTurn) {
  const Transaction transaction = ann.client.begin(kWritten);
  ann.tap.lose_requests = {blobs::Upload::kMethod};
  for (std::uint64_t k = 0; k < 20'000; ++k) {
    ann.client.upload(kWritten, {transaction.id, k}, storage::Blob::of(wire::encode_flat(k)),
                      storage::Sequel::kNone, [](const Result<Nothing>&) {});
  }
  EXPECT_THAT(ann.tap.sent[blobs::Upload::kMethod],
              testing::AllOf(testing::Gt(0), testing::Le(4096)));
}

TEST_F(LargeRequests, MoreWritersThanAGroupHasRoomForOutwaitALock) {
  constexpr blocks::Bits kWriters = 4110;
  Locks locks = *run(ann, &Client::lock, Scope{{array, {kWritten}}});
  blocks::Bits added = 0;
  for (blocks::Bits k = 0; k < kWriters; ++k) {
    ann.client.element(kWritten, op(blocks::ElementOp::Kind::kFetchAdd, array, kWritten, 1),
                       [&](const Result<blocks::Bits>& before) { added += before.ok() ? 1 : 0; });
  }
  world.run_for(40s);
  EXPECT_EQ(added, 0U);
  locks.hold.reset();
  world.run_for(20s);
  EXPECT_EQ(added, kWriters);
}

}  // namespace
}  // namespace tarn::store
