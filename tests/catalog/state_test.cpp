#include "store/catalog/state.hpp"

#include <gmock/gmock.h>

#include "catalog/sample_maps.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kHour = 60 * 60;
constexpr std::uint32_t kStart = 1000 * kHour;

class CatalogState : public testing::Test {
 protected:
  CatalogState() { state.apply(entry::Found{*first_map(members_of({3}))}); }

  static CallId call(std::uint64_t sequence) { return {7, sequence, kStart, kCatalogGroup}; }

  Outcome apply(std::uint64_t sequence, Edit edit, const std::string& user = "ann",
                std::uint64_t oldest = 0) {
    const entry::Apply entry{{call(sequence), oldest, std::move(edit)}, {user, kStart}};
    return state.apply(*decode_entry(encode_entry(entry)));
  }

  static Create create(std::string name) { return {{.name = std::move(name)}}; }

  std::vector<std::string> names(const std::string& prefix = "") const {
    const auto arrays = state.directory().list(prefix, "ann");
    std::vector<std::string> names;
    for (const ArrayInfo& array : *arrays) names.push_back(array.name);
    return names;
  }

  State state;
};

TEST_F(CatalogState, CoordinatesAreSharedAlongWithTheirOwnersArrays) {
  const auto with_coordinates = [](std::string name) {
    return Create{{.name = std::move(name), .attributes = {{"tarn:field", ".coordinates/x"}}}};
  };
  const auto right = [&] { return state.directory().grant_of(ArrayId{1}).right_of("carol"); };
  apply(1, create(".coordinates/x"));
  apply(2, with_coordinates("a"));
  apply(3, with_coordinates("b"));
  apply(4, with_coordinates("bobs"), "bob");
  apply(5, Share{"bobs", kEverybody, Right::read}, "bob");
  EXPECT_EQ(right(), Right::none);
  apply(6, Share{"a", kEverybody, Right::write});
  apply(7, Share{"b", kEverybody, Right::read});
  apply(8, Share{"b", kEverybody, Right::none});
  EXPECT_EQ(right(), Right::read);
  apply(9, Share{"a", kEverybody, Right::none});
  EXPECT_EQ(right(), Right::none);
}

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

TEST_F(CatalogState, AnExpiredSessionsRetryIsNotTakenForANewCall) {
  apply(1, create("a"));
  apply(2, Remove{"a"});
  for (std::uint32_t hour = 1; hour <= 26; ++hour) {
    ASSERT_TRUE(state.needs_sweep(kStart + hour * kHour));
    state.apply(entry::Sweep{kStart + hour * kHour});
  }
  EXPECT_FALSE(state.needs_sweep(kStart + 100 * kHour));
  EXPECT_EQ(apply(1, create("a")).status.code, Code::kExpired);
}

TEST_F(CatalogState, AClockThatJumpsExpiresNothing) {
  apply(1, create("a"));
  state.apply(entry::Sweep{kStart + 9000 * kHour});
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

TEST_F(CatalogState, UnfinishedImportsAreHiddenAndRemovedAfterADay) {
  const ArrayId abandoned = apply(1, create(".pending/x")).array;
  apply(2, create(".pending/y"));
  EXPECT_THAT(names(), IsEmpty());
  apply(3, Rename{".pending/y", "y"});
  state.apply(entry::Sweep{kStart + 23 * kHour});
  EXPECT_TRUE(state.directory().open(".pending/x", "ann").ok());
  state.apply(entry::Sweep{kStart + 25 * kHour});
  EXPECT_THAT(state.directory().dropping(), ElementsAre(abandoned));
  EXPECT_THAT(names(), ElementsAre("y"));
}

TEST_F(CatalogState, AnExtensionNeedsTheOwnerTheLatestReservationAndQuota) {
  const LayoutSpec layout{.extents = {1, 1, 1, 10}, .deal = {.cell = {0, 0, 0, 1}, .run = 1}};
  apply(1, ChangeUser{.user = "ann"}, "");
  apply(2, ChangeUser{ChangeUser::Kind::kSetQuota, "ann", 8 * 20}, "");
  const ArrayId id = apply(3, Create{{.name = "a", .layout = layout}}).array;
  std::uint64_t sequence = 3;
  const auto code_of = [&](const Extend& extend, const std::string& user = "ann") {
    return apply(++sequence, SetAttributes{.name = "a", .extend = extend}, user).status.code;
  };
  EXPECT_EQ(code_of({id, 10, "", 10, {"first", 21}}), Code::kNoSpace);
  EXPECT_EQ(code_of({id, 10, "", 10, {"first", 20}}, "bob"), Code::kDenied);
  EXPECT_EQ(code_of({id, 10, "", 10, {"first", 20}}), Code::kOk);
  EXPECT_EQ(code_of({id, 10, "first", 10, {"second", 20}}), Code::kOk);
  state = *State::load(flatten(state.save()));
  EXPECT_EQ(code_of({id, 10, "first", 20, {}}), Code::kConflict);
  EXPECT_EQ(code_of({id, 10, "second", 20, {}}), Code::kOk);
  EXPECT_EQ(code_of({id, 10, "", 20, {}}), Code::kConflict);
  EXPECT_EQ(state.directory().open("a", "ann")->layout.length(), 20);
}

TEST_F(CatalogState, ALeasedArrayIsRemovedTenMinutesAfterItsLastRenewal) {
  const ArrayId leased = apply(1, create(".pending/leased/x")).array;
  state.apply(
      entry::Apply{{call(2), 0, SetAttributes{".pending/leased/x"}}, {"ann", kStart + 500}});
  state.apply(entry::Sweep{kStart + 1000});
  EXPECT_THAT(state.directory().dropping(), IsEmpty());
  EXPECT_TRUE(state.needs_sweep(kStart + 1200));
  state.apply(entry::Sweep{kStart + 1200});
  EXPECT_THAT(state.directory().dropping(), ElementsAre(leased));
}

TEST_F(CatalogState, CoordinatesAreRemovedADayAfterTheLastArrayThatHadThem) {
  apply(1, create(".coordinates/x"));
  apply(2, Create{{.name = "a", .attributes = {{"tarn:field", ".coordinates/x"}}}});
  state.apply(entry::Sweep{kStart + 30 * kHour});
  EXPECT_THAT(names(), ElementsAre(".coordinates/x", "a"));
  const CallId later{8, 1, kStart + 30 * kHour, kCatalogGroup};
  state.apply(entry::Apply{{later, 0, Remove{"a"}}, {"ann", kStart + 30 * kHour}});
  state.apply(entry::Sweep{kStart + 53 * kHour});
  EXPECT_THAT(names(), ElementsAre(".coordinates/x"));
  state.apply(entry::Sweep{kStart + 55 * kHour});
  EXPECT_THAT(names(), IsEmpty());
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
