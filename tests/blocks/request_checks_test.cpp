#include "store/blocks/request_checks.hpp"

#include <gtest/gtest.h>

#include "blocks/samples.hpp"
#include "store/blocks/transactions.hpp"

namespace tarn::blocks {
namespace {

TEST(RequestChecks, AnElementMustLieInItsBlock) {
  EXPECT_TRUE(check(put(call(1), 0, 1, 15)).ok());
  EXPECT_EQ(check(put(call(1), 0, 1, 16)).code, Code::kInvalid);
  EXPECT_EQ(check(put(call(1), ~BlockNumber{0}, 1)).code, Code::kInvalid);
  EXPECT_EQ(check(put({}, 0, 1)).code, Code::kInvalid);
}

TEST(RequestChecks, WritesMustBeWellFormed) {
  const auto code_of = [](std::vector<ArrayWrites> writes) {
    return check(Stage{kHome, call(1), 0, std::move(writes)}).code;
  };
  EXPECT_EQ(code_of(replacing(0, {call(1)})), Code::kOk);
  EXPECT_EQ(code_of(replacing(0, {call(2)})), Code::kInvalid);
  EXPECT_EQ(code_of(patching(0, 1, 16)), Code::kInvalid);

  auto writes = patching(0, 1);
  Patch& patch = writes[0].patched[0].second;
  patch.offsets.resize(kMaxWritesBytes / 12);
  patch.values.resize(patch.offsets.size());
  EXPECT_EQ(code_of(writes), Code::kLimit);
  patch.offsets.resize(2);
  EXPECT_EQ(code_of(writes), Code::kInvalid);
}

TEST(RequestChecks, WritesAreMeasuredAsEncoded) {
  auto writes = patching(0, 1);
  writes.push_back(replacing(1, {call(1)})[0]);
  EXPECT_EQ(bytes_of(writes) + sizeof(std::uint64_t), wire::encode_flat(writes).size());
}

TEST(RequestChecks, OnlyTheRecordingGroupDecides) {
  EXPECT_EQ(check(Decide{kOther, call(1)}).code, Code::kInvalid);
  EXPECT_EQ(check(CommitAlone{kOther, part(call(1), {})}).code, Code::kInvalid);
  EXPECT_EQ(check(Settle{kOther, call(1)}).code, Code::kInvalid);
}

TEST(LeaderHint, TravelsInAFault) {
  EXPECT_EQ(leader_in(not_leader(kHome, NodeId{917})), NodeId{917});
  EXPECT_EQ(leader_in(not_leader(kHome, std::nullopt)), std::nullopt);
}

}  // namespace
}  // namespace tarn::blocks
