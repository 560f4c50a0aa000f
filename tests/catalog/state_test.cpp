#include "store/catalog/state.hpp"

#include <gmock/gmock.h>

#include "catalog/state_fixture.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(CatalogState, ADuplicateGetsTheFirstOutcomeAndChangesNothing) {
  const Outcome created = apply(1, create("a"));
  EXPECT_EQ(apply(1, create("a")).array, created.array);
  EXPECT_TRUE(apply(2, Remove{"a"}).status.ok());
  EXPECT_NE(apply(3, create("a")).array, created.array);
  EXPECT_EQ(apply(2, Remove{"a"}).array, created.array);
  EXPECT_THAT(names(), ElementsAre("a"));
  EXPECT_THAT(state.directory().dropping(), ElementsAre(created.array));
}

TEST_F(CatalogState, ARefusalIsRecordedToo) {
  EXPECT_EQ(apply(1, Remove{"a"}).status.code, Code::kNotFound);
  apply(2, create("a"));
  EXPECT_EQ(apply(1, Remove{"a"}).status.code, Code::kNotFound);
  EXPECT_THAT(names(), ElementsAre("a"));
}

TEST_F(CatalogState, ALateCopyOfAnAcknowledgedCallIsRefused) {
  apply(1, create("a"));
  apply(2, Remove{"a"}, "ann", 2);
  EXPECT_EQ(apply(1, create("a")).status.code, Code::kExpired);
  EXPECT_THAT(names(), IsEmpty());
}

TEST_F(CatalogState, AnotherUsersCallInASessionEndsNoneOfItsRecords) {
  constexpr std::uint64_t kBobs = std::uint64_t{9} << kSequenceBits;
  const ArrayId created = apply(1, create("a")).array;
  apply(kBobs, create("b"), "bob", kBobs);
  state = *State::load(flatten(state.save()));
  EXPECT_EQ(apply(1, create("a")).array, created);
  EXPECT_TRUE(apply(2, create("c")).status.ok());
}

TEST_F(CatalogState, AnExpiredSessionsRetryIsNotTakenForANewCall) {
  apply(1, create("a"));
  apply(2, Remove{"a"});
  for (std::uint32_t hour = 1; hour <= 26; ++hour) {
    ASSERT_FALSE(state.outcomes().empty());
    state.apply(entry::EndHour{hour - 1, Outcomes::latest_birth_to_expire(kStart + hour * kHour)});
  }
  EXPECT_TRUE(state.outcomes().empty());
  EXPECT_EQ(apply(1, create("a")).status.code, Code::kExpired);
}

TEST_F(CatalogState, AClockThatJumpsExpiresNothing) {
  apply(1, create("a"));
  for (std::uint32_t copy = 0; copy < 100; ++copy)
    state.apply(entry::EndHour{0, Outcomes::latest_birth_to_expire(kStart + 9000 * kHour)});
  EXPECT_TRUE(state.apply(entry::Settle{call(1)}).status.ok());
}

TEST_F(CatalogState, SettlingRulesOutACallThatHasNotArrived) {
  apply(1, create("a"));
  EXPECT_TRUE(state.apply(entry::Settle{call(1)}).status.ok());
  EXPECT_FALSE(state.apply(entry::Settle{call(2)}).status.ok());
  EXPECT_FALSE(apply(2, create("b")).status.ok());
  EXPECT_THAT(names(), ElementsAre("a"));
}

TEST_F(CatalogState, RenameKeepsTheArrayAndRefusesATakenName) {
  const ArrayId id = apply(1, create("run/a")).array;
  apply(2, create("run/b"));
  EXPECT_EQ(apply(3, Rename{"run/a", "run/b"}).status.code, Code::kExists);
  EXPECT_TRUE(apply(4, Rename{"run/a", "kept"}).status.ok());
  EXPECT_EQ(state.directory().open("kept", "ann")->id, id);
  EXPECT_THAT(names("run/"), ElementsAre("run/b"));
}

TEST_F(CatalogState, AttributesChangeTogetherOrNotAtAll) {
  apply(1, create("a"));
  EXPECT_TRUE(apply(2, SetAttributes{"a", {{"x", "1"}, {"y", "2"}}, {{"x", ""}}}).status.ok());
  EXPECT_EQ(apply(3, SetAttributes{"a", {{"y", "3"}}, {{"x", ""}}}).status.code, Code::kConflict);
  EXPECT_EQ(apply(4, SetAttributes{"a", {{"y", "3"}}}, "bob").status.code, Code::kDenied);
  EXPECT_TRUE(apply(5, SetAttributes{"a", {{"x", std::nullopt}}, {{"x", "1"}}}).status.ok());
  EXPECT_THAT(state.directory().open("a", "ann")->attributes,
              ElementsAre(::testing::Pair("y", "2")));

  const std::string half(std::size_t{600} << 10, '.');
  EXPECT_TRUE(apply(6, SetAttributes{"a", {{"x", half}}}).status.ok());
  EXPECT_EQ(apply(7, SetAttributes{"a", {{"y", half}}}).status.code, Code::kLimit);
}

TEST_F(CatalogState, OnlyTheOwnerOrTheOperatorMayRemove) {
  apply(1, create("a"));
  EXPECT_EQ(apply(2, Remove{"a"}, "bob").status.code, Code::kDenied);
  EXPECT_EQ(apply(3, Rename{"a", "b"}, "bob").status.code, Code::kDenied);
  EXPECT_EQ(apply(4, ChangeMembers{member_on(3, 0)}).status.code, Code::kDenied);
  EXPECT_TRUE(apply(5, Remove{"a"}, "").status.ok());
}

TEST_F(CatalogState, ASnapshotHoldsEverything) {
  const ArrayId first = apply(1, create("a")).array;
  state = *State::load(flatten(state.save()));
  EXPECT_EQ(state.map().groups.size(), 6);
  EXPECT_EQ(apply(1, create("a")).array, first);
  EXPECT_GT(apply(2, create("b")).array, first);
}

TEST_F(CatalogState, AnUnknownOrDamagedFormatIsRefused) {
  apply(1, create("a"));
  std::string bytes(flatten(state.save()).text());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(State::load(Buffer::copy_of(bytes.substr(0, size))).code(), Code::kCorrupt);
  }
  bytes[0] = 99;
  EXPECT_THAT(State::load(Buffer::copy_of(bytes)).status().message, HasSubstr("format 99"));
  EXPECT_THAT(decode_entry(Buffer::copy_of(bytes)).status().message, HasSubstr("format 99"));
}

TEST(CatalogLimits, NamesAttributesAndSizesAreBounded) {
  EXPECT_TRUE(check_name(std::string(kMaxNameBytes, 'x')).ok());
  EXPECT_TRUE(check_name("température/2 m").ok());
  EXPECT_EQ(check_name(std::string(kMaxNameBytes + 1, 'x')).code, Code::kLimit);
  EXPECT_EQ(check_name("").code, Code::kInvalid);
  EXPECT_EQ(check_name("a\nb").code, Code::kInvalid);

  const std::string long_value(kMaxAttributeBytes, 'x');
  EXPECT_EQ(check_edit(Create{{.name = "a", .attributes = {{"k", long_value}}}}).code,
            Code::kLimit);
  const LayoutSpec huge{.rank = 2, .extents = {1, 1, Index{1} << 31, Index{1} << 31}};
  EXPECT_EQ(check_edit(Create{{.name = "a", .layout = huge}}).code, Code::kLimit);
  EXPECT_EQ(check_edit(Create{{.name = "a", .layout = {.rank = 5}}}).code, Code::kInvalid);
}

}  // namespace
}  // namespace tarn::catalog
