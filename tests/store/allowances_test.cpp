// A client that bypasses the library can't fill a disk beyond its quota, in whatever way it writes.
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

enum class Flood : std::uint8_t { kUploads, kStagedBlobs, kStagedPatches, kOwnArray, kSharedArray };

class Allowance : public StoreTest {
 protected:
  static constexpr GroupId kGroup{0};
  static constexpr std::uint64_t kQuota = std::uint64_t{1} << 20;
  static constexpr std::size_t kPiece = std::size_t{256} << 10;

  Allowance() : admin(enrol()), ann(connect("ann")), bob(connect("bob")) {}

  Caller enrol() {
    found({0, 1, 2});
    const Caller caller = connect("");
    for (const char* user : {"ann", "bob"})
      EXPECT_THAT(run(caller, &Client::change_user, catalog::ChangeUser{.user = user}), IsOk());
    const catalog::ChangeUser quota{catalog::ChangeUser::Kind::kSetQuota, "bob", kQuota};
    EXPECT_THAT(run(caller, &Client::change_user, quota), IsOk());
    return caller;
  }

  // Bob sends one piece, which is far larger than a block of the array.
  Status send(Flood flood, ArrayId array, BlockNumber block) {
    const Transaction transaction = open.emplace_back(bob.client.begin(kGroup));
    blocks::ArrayWrites writes{array, kShape};
    if (flood == Flood::kStagedPatches) {
      writes.patched.push_back(
          {block,
           {std::vector<std::uint32_t>(kPiece / 12), std::vector<blocks::Bits>(kPiece / 12)}});
    } else {
      const BlobId blob{transaction.id, 0};
      const auto bytes = storage::Blob::of(Buffer::adopt(std::string(kPiece, 'x')));
      const auto sent = run(bob, &Client::upload, kGroup, blob, bytes, storage::Sequel::kNone);
      if (!sent.ok() || flood == Flood::kUploads) return sent.status();
      writes.replaced.emplace_back(block, blob);
    }
    if (flood >= Flood::kOwnArray)
      return run(bob, &Client::commit, Commit{transaction, {{kGroup, {{writes}}}}}).status();
    const blocks::Stage stage{kGroup, transaction.id, 0, {writes}};
    Status status;
    for (int tries = 0; tries < 10; ++tries) {
      status = world
                   .await([&](auto done) {
                     net::call(bob.tap, {bob.client.leader_of(kGroup)}, stage, {}, done);
                   })
                   .status();
      if (status.code != Code::kBusy) break;
      world.run_for(100ms);
    }
    return status;
  }

  Caller admin;
  Caller ann;
  Caller bob;
  std::vector<Transaction> open;
};

class Floods : public Allowance, public testing::WithParamInterface<Flood> {};

TEST_P(Floods, EndNearTheQuotaAndCostOthersNothing) {
  const ArrayId anns = create(ann, "a");
  ASSERT_THAT(run(ann, &Client::share, "a", "bob", Right::write), IsOk());
  const ArrayId array = GetParam() == Flood::kSharedArray ? anns : create(bob, "b");
  Status status;
  BlockNumber sent = 0;
  while (sent < 64 && (status = send(GetParam(), array, sent)).ok()) ++sent;
  EXPECT_THAT(status.message, testing::HasSubstr("quota"));
  EXPECT_GE(sent * kPiece, 3 * kQuota);
  EXPECT_LE(sent * kPiece, 6 * kQuota);
  EXPECT_THAT(fill(ann, anns, GroupId{1}, 1), IsOk());

  open.clear();
  ASSERT_THAT(run(admin, &Client::remove, array == anns ? "a" : "b"), Gives(true));
  world.run_for(30s);
  EXPECT_THAT(fill(bob, create(bob, "c"), kGroup, 1), IsOk());
}

INSTANTIATE_TEST_SUITE_P(, Floods,
                         testing::Values(Flood::kUploads, Flood::kStagedBlobs,
                                         Flood::kStagedPatches, Flood::kOwnArray,
                                         Flood::kSharedArray));

TEST_F(Allowance, LetsManyCallsAtOnceAllFinish) {
  const ArrayId array = create(bob, "b");
  constexpr int kCalls = 12;
  int finished = 0;
  const std::function<void(Transaction, std::uint64_t)> go_on = [&](const Transaction& call,
                                                                    std::uint64_t sent) {
    if (sent * kPiece == kQuota) {
      const blocks::ArrayWrites writes{array, kShape, {{0, {call.id, 0}}}};
      return bob.client.commit({call, {{kGroup, {{writes}}}}}, [&](const auto& saved) {
        EXPECT_THAT(saved, IsOk());
        ++finished;
      });
    }
    const auto bytes = storage::Blob::of(Buffer::adopt(std::string(kPiece, 'x')));
    bob.client.upload(kGroup, {call.id, sent}, bytes, storage::Sequel::kNone,
                      [&, call, sent](const auto& stored) {
                        EXPECT_THAT(stored, IsOk());
                        go_on(call, sent + 1);
                      });
  };
  for (int call = 0; call < kCalls; ++call) go_on(bob.client.begin(kGroup), 0);
  EXPECT_TRUE(world.run_until([&] { return finished == kCalls; }, 60s));
}

TEST_F(Allowance, CoversOthersArraysThatTheUserMayWrite) {
  const catalog::LayoutSpec large{.extents = {1, 1, 1, 64 * kPiece / 8},
                                  .block = {1, 1, 1, kPiece / 8}};
  const auto array = run(ann, &Client::create, catalog::ArrayInfo{.name = "a", .layout = large});
  ASSERT_THAT(run(ann, &Client::share, "a", "bob", Right::write), IsOk());
  for (BlockNumber block = 0; block < 320; ++block)
    ASSERT_THAT(send(Flood::kSharedArray, array->id, block % 64), IsOk());
}

}  // namespace
}  // namespace tarn::store
