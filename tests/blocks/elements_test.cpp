#include "store/blocks/elements.hpp"

#include <bit>
#include <limits>

#include "blocks/state_fixture.hpp"

namespace tarn::blocks {
namespace {

using Elements = StateTest;

Bits added(ElementType type, Bits old, Bits amount) {
  ElementOp addition = op(ElementOp::Kind::kFetchAdd, 0, amount);
  addition.shape.type = type;
  return value_after(addition, old).value_or(~Bits{0});
}

TEST(ElementArithmetic, IntegersWrapInTheirOwnWidth) {
  EXPECT_EQ(added(ElementType::uint8, 250, 10), 4U);
  EXPECT_EQ(added(ElementType::int16, 0, 0xffff), 0xffffU);
  EXPECT_EQ(added(ElementType::uint64, ~Bits{0}, 2), 1U);
}

TEST(ElementArithmetic, FloatsAddAndGiveOneNan) {
  const auto bits = [](double value) { return std::bit_cast<Bits>(value); };
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  EXPECT_EQ(added(ElementType::float64, bits(1.5), bits(2.25)), bits(3.75));
  EXPECT_EQ(added(ElementType::float32, 0x3f800000, 0x3f800000), 0x40000000U);
  EXPECT_EQ(added(ElementType::float64, bits(kInfinity), bits(-kInfinity)), 0x7ff8000000000000U);
}

TEST_F(Elements, ARepeatedCallGetsItsFirstResult) {
  EXPECT_EQ(value_of(add(call(1), 0, 5)), 0U);
  EXPECT_EQ(value_of(add(call(2), 0, 1)), 5U);
  restart();
  EXPECT_EQ(value_of(add(call(2), 0, 1)), 5U);
  EXPECT_EQ(element(0), 6U);
}

TEST_F(Elements, AFailedExchangeChangesNothing) {
  succeed(put(call(1), 0, 5));
  const LogIndex written = state.applied();
  Element exchange{kHome, call(2), 0, op(ElementOp::Kind::kCompareExchange, 0, 9)};
  EXPECT_EQ(value_of(exchange), 5U);
  EXPECT_EQ(state.versions().last_changed(kArray), written);
  EXPECT_EQ(value_of(Settle{kHome, call(2)}), 0U);
  EXPECT_EQ(value_of(exchange), 5U);

  exchange.call = call(3);
  exchange.op.expected = 5;
  EXPECT_EQ(value_of(exchange), 5U);
  EXPECT_EQ(element(0), 9U);
  EXPECT_EQ(value_of(Settle{kHome, call(3)}), 1U);
}

TEST_F(Elements, AValueFromASupersededBlobIsNotUsed) {
  const BlobId first{call(1)};
  const BlobId second{call(2)};
  succeed(CommitAlone{kHome, part(call(1), replacing(0, first))});
  succeed(CommitAlone{kHome, part(call(2), replacing(0, second))});

  EXPECT_EQ(code_of(add(call(3), 0, 1)), Code::kBusy);
  EXPECT_EQ(code_of(ElementWrite{add(call(3), 0, 1), {{first, 10}}}), Code::kBusy);
  EXPECT_EQ(value_of(ElementWrite{add(call(3), 0, 1), {{second, 20}}}), 20U);
  // This one was proposed before the last was applied.
  EXPECT_EQ(value_of(ElementWrite{add(call(4), 0, 1), {{second, 20}}}), 21U);
}

TEST_F(Elements, AHotElementLeavesLittleBehind) {
  succeed(add(call(1), 0, 1));
  const std::size_t saved_bytes = state.save().size();
  for (std::uint64_t sequence = 2; sequence <= 50'000; ++sequence) {
    Element increment = add(call(sequence), 0, 1);
    increment.oldest = sequence;
    succeed(increment);
  }
  collect_everything();
  EXPECT_EQ(element(0), 50'000U);
  EXPECT_EQ(state.save().size(), saved_bytes);
  EXPECT_EQ(state.versions().superseded_count(), 0U);
  EXPECT_LT(state.versions().current({kArray, 0}).patch.copy().offsets.size(), 40U);
  EXPECT_TRUE(state.versions().to_fold(1, 100).empty());
}

}  // namespace
}  // namespace tarn::blocks
