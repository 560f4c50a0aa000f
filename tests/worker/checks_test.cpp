#include <gtest/gtest.h>

#include "caller/loops/write_tally.hpp"
#include "worker/protocol/calls.hpp"

namespace tarn::worker {
namespace {

workspace::WorkspaceSpec sixteen_floats() {
  const catalog::LayoutSpec spec = *layout::plan({1, Distribution::block, {1, 1, 1, 16}}, 1, 1);
  return {.arrays = {{.slot = 1, .type = ElementType::float32, .layout = spec}}};
}

Buffer of_size(std::size_t bytes) { return Buffer::copy_of(std::vector<std::byte>(bytes)); }

TEST(Checks, AReplyMustHaveTheSizeThatWasAskedFor) {
  const workspace::Snapshot arrays(sixteen_floats(), placement::HomeTable{{NodeId{}}});
  const std::array<std::uint64_t, 3> addresses{1, 2, 5};
  const Gather gather{.slot = 1, .addresses = AddressForm(*arrays.array(1)).pack(addresses)};
  const std::array<FetchParts::BoxOfBlock, 2> boxes{{{0, {}, {1, 1, 1, 2}}, {0, {}, {1, 1, 1, 4}}}};
  const FetchParts parts{.parts = {{1, Buffer::copy_of(std::as_bytes(std::span(boxes)))}}};
  const FetchBlock box{.slot = 1, .box = std::pair(Point4{}, Point4{1, 1, 1, 6})};
  for (const std::size_t size : {0, 20, 24, 32}) {
    const Buffer values = of_size(size);
    EXPECT_EQ(answers(Gather::Reply{.values = values}, gather, arrays), size == 24);
    EXPECT_EQ(answers(FetchParts::Reply{.values = {values}}, parts, arrays), size == 24);
    EXPECT_FALSE(answers(FetchParts::Reply{.values = {values, values}}, parts, arrays));
    EXPECT_EQ(answers(FetchBlock::Reply{.contents = values}, box, arrays), size % 24 == 0);
    const RunCalls::Reply results{.offsets = {0, 20}, .records = values};
    EXPECT_EQ(answers(results, RunCalls{.count = 2}, arrays), size > 20);
    EXPECT_FALSE(answers(results, RunCalls{.count = 3}, arrays));
  }
}

TEST(Checks, ASaveMustFindEveryWriteOfItsOwnStep) {
  loops::WriteTally tally;
  tally.add(1, 5);
  tally.add(1, 2, {GroupId{3}});
  tally.add(2, 4);
  SaveStep::Reply saved{.writes_arrived = 7};
  EXPECT_EQ(tally.check(1, saved).code, Code::kInvalid);
  saved.staged[GroupId{3}] = {};
  EXPECT_TRUE(tally.check(1, saved).ok());
  for (const std::uint64_t arrived : {3, 4, 5})
    EXPECT_EQ(tally.check(2, {.writes_arrived = arrived}).ok(), arrived == 4);
}

}  // namespace
}  // namespace tarn::worker
