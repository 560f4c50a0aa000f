// The library's own arrays: who may read them, and when they go.
#include "catalog/state_fixture.hpp"

namespace tarn::catalog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::string kToken = "0123456789abcdef01234567";
const std::string kGrid = ".coordinates/" + kToken;
const std::string kLeased = ".pending/leased/" + kToken;

class HiddenArrays : public CatalogState {
 protected:
  static Create on_grid(std::string name) {
    return {{.name = std::move(name), .attributes = {{kCoordinatesKey, kGrid}}}};
  }

  void pass(std::uint32_t seconds) {
    for (std::uint32_t left = seconds / Directory::kTickSeconds; left > 0; --left)
      state.apply(entry::Tick{state.directory().now_s()});
  }

  bool exists(const std::string& name) const { return state.directory().open(name, "").ok(); }
};

TEST_F(HiddenArrays, WhoeverMayReadAnArrayMayReadItsCoordinates) {
  for (const char* user : {"ann", "bob", "carol"}) edit(ChangeUser{.user = user}, "");
  const ArrayId grid = edit(create(kGrid), "").array;
  const auto right = [&](const char* user) {
    const Right right = state.directory().grant_of(grid).right_of(user);
    EXPECT_EQ(state.directory().open(kGrid, user).ok(), right != Right::none);
    return right;
  };
  edit(create("a"));
  EXPECT_EQ(edit(on_grid("stolen")).status.code, Code::kNotFound);
  edit(SetAttributes{"a", {{kCoordinatesKey, kGrid}}}, "");
  EXPECT_EQ(right("ann"), Right::read);
  EXPECT_EQ(right("bob"), Right::none);

  edit(Share{"a", "bob", Right::write});
  EXPECT_TRUE(edit(on_grid("bobs"), "bob").status.ok());
  edit(Share{"a", "bob", Right::none});
  EXPECT_EQ(right("bob"), Right::read);
  edit(Share{"bobs", kEverybody, Right::write}, "bob");
  EXPECT_EQ(right("carol"), Right::read);
  edit(Share{"bobs", kEverybody, Right::none}, "bob");
  EXPECT_EQ(right("carol"), Right::none);
}

TEST_F(HiddenArrays, AReferenceNeverDangles) {
  EXPECT_EQ(edit(on_grid("a")).status.code, Code::kNotFound);
  edit(create("b"));
  EXPECT_EQ(edit(SetAttributes{"b", {{kCoordinatesKey, kGrid}}}).status.code, Code::kNotFound);
  edit(create(kGrid));
  edit(on_grid("a"));
  EXPECT_EQ(edit(Remove{kGrid}).status.code, Code::kInvalid);
  EXPECT_EQ(edit(Rename{kGrid, "mine"}).status.code, Code::kInvalid);
  edit(Remove{"a"});
  EXPECT_TRUE(edit(Remove{kGrid}).status.ok());
}

TEST_F(HiddenArrays, UnfinishedImportsAreHiddenAndRemovedAfterADay) {
  const ArrayId abandoned = edit(create(".pending/" + kToken)).array;
  edit(create(kLeased));
  EXPECT_THAT(names(), IsEmpty());
  edit(Rename{kLeased, "y"});
  pass(24 * kHour);
  EXPECT_THAT(state.directory().dropping(), IsEmpty());
  pass(60);
  EXPECT_THAT(state.directory().dropping(), ElementsAre(abandoned));
  EXPECT_THAT(names(), ElementsAre("y"));
  EXPECT_THAT(state.directory().ageing(), IsEmpty());
}

TEST_F(HiddenArrays, ALeasedArrayIsRemovedTenMinutesAfterItsLastRenewal) {
  edit(create(kLeased));
  pass(510);
  edit(SetAttributes{kLeased});
  pass(600);
  EXPECT_TRUE(exists(kLeased));
  pass(60);
  EXPECT_FALSE(exists(kLeased));
}

TEST_F(HiddenArrays, CopiesOfATickCountOnce) {
  edit(create(kLeased));
  for (int copy = 0; copy < 100; ++copy) state.apply(entry::Tick{0});
  EXPECT_TRUE(exists(kLeased));
}

TEST_F(HiddenArrays, CoordinatesAreRemovedADayAfterTheLastArrayThatHadThem) {
  edit(create(kGrid));
  edit(on_grid("a"), "");
  pass(30 * kHour);
  edit(Remove{"a"}, "");
  pass(24 * kHour);
  EXPECT_TRUE(exists(kGrid));
  pass(60);
  EXPECT_FALSE(exists(kGrid));
}

TEST_F(HiddenArrays, AUsersArrayUnderAReservedPrefixIsKeptAndListed) {
  for (const char* name : {".coordinates/grid", ".pending/leased/run", ".pending/results"})
    state.apply(entry::ApplyOfFormat3{{call(++edits), 0, create(name)}, {"ann", kStart}});
  pass(48 * kHour);
  EXPECT_THAT(names(), ElementsAre(".coordinates/grid", ".pending/leased/run", ".pending/results"));
  EXPECT_TRUE(edit(Rename{".coordinates/grid", "grid"}).status.ok());
}

TEST_F(HiddenArrays, AgesThatWereNotedByAWallClockStartAgain) {
  state.apply(entry::ApplyOfFormat3{{call(1), 0, create(kLeased)}, {"ann", kStart}});
  state.apply(entry::SweepOfFormat3{kStart + 590});
  pass(600);
  EXPECT_TRUE(exists(kLeased));
  pass(60);
  EXPECT_FALSE(exists(kLeased));
}

TEST_F(HiddenArrays, PendingArraysTakeTheirNamesTogetherOrNotAtAll) {
  const std::string other = ".pending/" + kToken;
  for (const std::string& name : {kLeased, other, std::string("b")}) edit(create(name));
  EXPECT_EQ(edit(Publish{{{kLeased, "a"}, {other, "b"}}}).status.code, Code::kExists);
  EXPECT_EQ(edit(Publish{{{kLeased, "a"}, {other, "a"}}}).status.code, Code::kExists);
  EXPECT_THAT(names(), ElementsAre("b"));
  EXPECT_TRUE(edit(Publish{{{kLeased, "a"}, {other, "c"}}}).status.ok());
  EXPECT_THAT(names(), ElementsAre("a", "b", "c"));
}

TEST_F(HiddenArrays, PendingArraysReplaceJustThoseThatTheirProgramFound) {
  const std::string other = ".pending/" + kToken;
  const ArrayId a = edit(create("a")).array;
  const ArrayId b = edit(create("b")).array;
  const ArrayId made = edit(create(kLeased)).array;
  edit(create(other));
  const Index length = state.directory().find(a)->layout.length();
  const auto replace = [&](std::map<ArrayId, Index> found) {
    return edit(Publish{{{kLeased, "a"}, {other, "b"}}, {std::move(found)}}).status;
  };
  EXPECT_EQ(replace({{a, length}}).code, Code::kConflict);
  EXPECT_EQ(replace({{a, length}, {b, length + 1}}).code, Code::kConflict);
  EXPECT_EQ(replace({{a, length}, {made, length}}).code, Code::kConflict);
  EXPECT_THAT(state.directory().dropping(), IsEmpty());
  EXPECT_TRUE(replace({{a, length}, {b, length}}).ok());
  EXPECT_THAT(state.directory().dropping(), ElementsAre(a, b));
  EXPECT_EQ(state.directory().open("a", "ann")->id, made);
}

TEST_F(HiddenArrays, OnlyItsOwnerOrTheOperatorReplacesAnArrayAndItsUsersKeepTheirRights) {
  for (const char* user : {"ann", "bob"}) edit(ChangeUser{.user = user}, "");
  const ArrayId old = edit(create("a")).array;
  edit(Share{"a", "bob", Right::write});
  const Publish replace{{{kLeased, "a"}}, {{{old, state.directory().find(old)->layout.length()}}}};
  edit(create(kLeased), "bob");
  EXPECT_EQ(edit(replace, "bob").status.code, Code::kDenied);
  edit(Remove{kLeased}, "bob");
  const ArrayId made = edit(create(kLeased), "").array;
  EXPECT_TRUE(edit(replace, "").status.ok());
  for (const char* user : {"ann", "bob"})
    EXPECT_EQ(state.directory().grant_of(made).right_of(user), Right::write);
  EXPECT_EQ(state.directory().grant_of(made).right_of("carol"), Right::none);
}

}  // namespace
}  // namespace tarn::catalog
