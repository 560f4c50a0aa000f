// What a node keeps for snapshots, up to its limit and beyond.
#include "store/blocks/leases.hpp"

#include <gtest/gtest.h>

namespace tarn::blocks {
namespace {

// Of `count` arrays, whose IDs are `stride` apart from 1, in six groups.
SnapshotLease lease_at(LogIndex at, std::uint64_t count, std::uint64_t stride) {
  SnapshotLease lease{.number = at};
  for (std::uint64_t k = 0; k < count; ++k) lease.arrays.add(1 + k * stride);
  for (std::uint32_t group = 0; group < 6; ++group) lease.index[GroupId{group}] = at;
  return lease;
}

bool keeps(const Leases& leases, std::uint64_t array, LogIndex at) {
  return leases.any_snapshot(GroupId{5}, ArrayId{array}, at, at + 1);
}

TEST(Leases, ManySnapshotsOfManyArraysAreAllKept) {
  Leases leases({});
  for (LogIndex at = 1; at <= 100; ++at)
    EXPECT_TRUE(leases.renew({.holder = at}, 1, {lease_at(at, 2000, 2)}).ok());
  for (LogIndex at = 1; at <= 100; ++at) {
    EXPECT_TRUE(keeps(leases, 3999, at));
    EXPECT_FALSE(keeps(leases, 3998, at));
  }
  EXPECT_FALSE(keeps(leases, 3999, 101));
}

TEST(Leases, AUserWithNoRoomIsRefusedAndCostsNobodyElseASnapshot) {
  Leases leases({.lease_room = 250});
  const Reader ann{.holder = 1, .user = "ann"};
  const std::vector all{lease_at(1, 100, 2), lease_at(2, 100, 2), lease_at(3, 100, 2)};
  for (const std::uint64_t sequence : {1, 2})
    EXPECT_EQ(leases.renew(ann, sequence, all).code, Code::kSnapshotLost);
  EXPECT_TRUE(keeps(leases, 1, 1) && keeps(leases, 1, 2));
  EXPECT_FALSE(keeps(leases, 1, 3));
  EXPECT_EQ(leases.renew({.holder = 2, .user = "ann"}, 1, {all[2]}).code, Code::kSnapshotLost);
  EXPECT_EQ(leases.renew({.holder = 3, .user = "ann"}, 1, {all[2]}).code, Code::kSnapshotLost);

  EXPECT_TRUE(leases.renew({.holder = 4, .user = "bob"}, 1, {lease_at(4, 100, 2)}).ok());
  EXPECT_TRUE(keeps(leases, 1, 4));

  EXPECT_TRUE(leases.renew(ann, 3, {}).ok());
  for (int tick = 0; tick < 10; ++tick) leases.tick();
  EXPECT_TRUE(leases.renew({.holder = 5, .user = "ann"}, 1, {all[1], all[2]}).ok());
  EXPECT_FALSE(keeps(leases, 1, 1));
  EXPECT_TRUE(keeps(leases, 1, 3));
}

TEST(Leases, ASnapshotThatWasTakenStaysSoAndALaterOneIsKept) {
  Leases leases({});
  const Reader ann{.holder = 1};
  ASSERT_TRUE(leases.renew(ann, 1, {lease_at(1, 5, 1)}).ok());
  const Leases::Lent lent = leases.list({GroupId{5}}).at(0);
  leases.take_snapshots(1, {Code::kSnapshotLost});
  leases.adopt(lent);
  EXPECT_FALSE(keeps(leases, 1, 1));
  EXPECT_EQ(leases.renew(ann, 2, {lease_at(1, 5, 1), lease_at(2, 5, 1)}).code, Code::kSnapshotLost);
  EXPECT_FALSE(keeps(leases, 1, 1));
  EXPECT_TRUE(keeps(leases, 1, 2));
}

}  // namespace
}  // namespace tarn::blocks
