#include "base/wire.hpp"

#include <gtest/gtest.h>

#include <map>

#include "base/range_set.hpp"
#include "base/status.hpp"

namespace tarn {
namespace {

struct Sample {
  bool flag = false;
  std::array<std::int16_t, 2> pair{};
  std::map<std::string, std::vector<double>> table;
  std::optional<std::variant<Code, Buffer>> choice;
  TARN_FIELDS(flag, pair, table, choice)
};

Sample sample() {
  return {true, {-1, 2}, {{"a", {1.5, 2.5}}, {"", {}}}, Buffer::copy_of(std::string(5000, 'x'))};
}

TEST(Wire, RoundTrips) {
  const auto copy = wire::decode<Sample>(wire::encode_flat(sample()));
  ASSERT_TRUE(copy);
  const Sample original = sample();
  EXPECT_TRUE(copy->fields() == original.fields());
}

TEST(Wire, RefusesEveryTruncation) {
  const Buffer whole = wire::encode_flat(sample());
  for (std::size_t size = 0; size < whole.size(); ++size)
    EXPECT_FALSE(wire::decode<Sample>(whole.slice(0, size))) << size;
}

TEST(Wire, RefusesACountThatTheInputCannotHold) {
  EXPECT_FALSE(wire::decode<std::vector<double>>(wire::encode_flat(std::uint64_t{1} << 61)));
}

TEST(RangeSet, MergesRunsThatTouch) {
  RangeSet set;
  set.add(1, 3);
  set.add(7, 9);
  set.add(3);
  EXPECT_EQ(set.runs().size(), 2U);
  EXPECT_TRUE(set.contains(3));
  EXPECT_FALSE(set.intersects(4, 7));
  set.add(4, 7);
  EXPECT_EQ(set.runs().size(), 1U);
  EXPECT_TRUE(wire::decode<RangeSet>(wire::encode_flat(set))->contains(8));
}

TEST(Wire, AStatusWithNoReasonHasTheBytesThatEarlierReleasesStored) {
  const Buffer stored = wire::encode_flat(std::tuple(Code::kExists, std::string("taken")));
  EXPECT_EQ(wire::encode_flat(Status{Code::kExists, "taken"}), stored);
  EXPECT_EQ(wire::decode<Status>(stored).value_or(Status{}).message, "taken");
}

TEST(Wire, AStatusKeepsItsReasonAndSubject) {
  for (const Status& sent : {Status{Code::kNoWorker, "gone", Reason::kCancelled},
                             Status{Code::kNotLeader, "not I", Reason::kNone, "7"}}) {
    const Status got = wire::decode<Status>(wire::encode_flat(sent)).value_or(Status{});
    EXPECT_EQ(std::tie(got.code, got.message, got.reason, got.subject),
              std::tie(sent.code, sent.message, sent.reason, sent.subject));
  }
}

}  // namespace
}  // namespace tarn
