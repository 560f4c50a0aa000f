// Extensions, as the catalog sees them.
#include "catalog/state_fixture.hpp"

namespace tarn::catalog {
namespace {

class Claims : public CatalogState {
 protected:
  Claims() {
    edit(ChangeUser{.user = "ann"}, "");
    id = edit(Create{{.name = "a", .layout = line(10)}}).array;
  }

  static LayoutSpec line(Index length) {
    return {.extents = {1, 1, 1, length}, .deal = {.cell = {0, 0, 0, 1}, .run = 1}};
  }

  CallId transaction(std::uint64_t attempt, const std::string& user = "ann") const {
    const std::uint64_t first = std::uint64_t{number(state.map().number_of(user))} << kSequenceBits;
    return {9, first + attempt, kStart, GroupId{0}};
  }

  Amend to_length(Index length, const char* step, const CallId& by) const {
    return {id, 10, length, {{"days", step}}, {}, Decider{step, by}};
  }

  ArrayInfo array() const { return *state.directory().find(id); }

  ArrayId id{};
};

TEST_F(Claims, NothingShowsUntilTheStepHasCommitted) {
  EXPECT_TRUE(edit(to_length(20, "first", transaction(1))).status.ok());
  EXPECT_TRUE(edit(Rename{"a", "b"}).status.ok());
  state = *State::load(flatten(state.save()));
  EXPECT_EQ(array().layout.length(), 10);
  state.apply(entry::Conclude{id, transaction(1), true});
  EXPECT_EQ(array().layout.length(), 20);
  EXPECT_EQ(array().attributes.at("days"), "first");
  EXPECT_EQ(edit(to_length(30, "second", transaction(2))).status.code, Code::kConflict);
}

TEST_F(Claims, RivalsAndEditsAreJudgedOnceTheClaimHasEnded) {
  edit(to_length(20, "first", transaction(1)));
  const Amend operators = to_length(30, "first", transaction(1, ""));
  EXPECT_EQ(apply(1, operators, "").status.code, Code::kBusy);
  EXPECT_EQ(apply(2, SetAttributes{"a", {{"x", "1"}}}).status.code, Code::kBusy);
  state.apply(entry::Conclude{id, transaction(1), false});
  EXPECT_EQ(array().layout.length(), 10);
  EXPECT_TRUE(apply(2, SetAttributes{"a", {{"x", "1"}}}).status.ok());
  EXPECT_TRUE(apply(1, operators, "").status.ok());
  EXPECT_TRUE(apply(2, SetAttributes{"a", {{"x", "1"}}}).status.ok());  // A duplicate.
}

TEST_F(Claims, NeedTheirInputsToExist) {
  Amend longer = to_length(20, "first", transaction(1));
  longer.inputs.arrays = {edit(create("input")).array};
  edit(Remove{"input"});
  EXPECT_EQ(edit(longer).status.code, Code::kConflict);
  longer.inputs.arrays = {edit(create("unshared"), "").array};
  EXPECT_EQ(edit(longer).status.code, Code::kConflict);
}

TEST_F(Claims, HoldTheirInputsUntilTheyEnd) {
  const ArrayId input = edit(Create{{.name = "input", .layout = line(1)}}).array;
  Amend longer = to_length(20, "first", transaction(1));
  longer.inputs.arrays = {input};
  ASSERT_TRUE(edit(longer).status.ok());
  state = *State::load(flatten(state.save()));
  const Publish replacement{{{".pending/new", "input"}}, {{{input, 1}}}};
  EXPECT_EQ(apply(1, replacement).status.code, Code::kBusy);
  EXPECT_EQ(apply(2, Remove{"input"}).status.code, Code::kBusy);
  state.apply(entry::Conclude{id, transaction(1), true});
  EXPECT_TRUE(apply(2, Remove{"input"}).status.ok());
}

TEST_F(Claims, NewsOfAnEarlierAttemptDoesNotEndALaterOne) {
  edit(to_length(20, "first", transaction(1)));
  EXPECT_TRUE(edit(to_length(20, "first", transaction(2))).status.ok());
  state.apply(entry::Conclude{id, transaction(1), false});
  state.apply(entry::Conclude{id, transaction(2), true});
  EXPECT_EQ(array().layout.length(), 20);
}

TEST_F(Claims, OnlyTheOwnerOrTheOperatorMayClaimAndOnlyByTheirOwnStep) {
  edit(ChangeUser{.user = "bob"}, "");
  EXPECT_EQ(edit(to_length(20, "s", transaction(1, "bob")), "bob").status.code, Code::kDenied);
  EXPECT_EQ(edit(to_length(20, "s", transaction(1, "bob"))).status.code, Code::kDenied);
}

TEST_F(Claims, TheQuotaIsSettledByTheClaim) {
  edit(ChangeUser{ChangeUser::Kind::kSetQuota, "ann", 8 * 20}, "");
  EXPECT_EQ(edit(Amend{id, 10, 21}).status.code, Code::kNoSpace);
  EXPECT_TRUE(edit(Amend{id, 10, 20}).status.ok());
  EXPECT_EQ(array().layout.length(), 10);
  EXPECT_EQ(edit(to_length(21, "first", transaction(1))).status.code, Code::kNoSpace);
  EXPECT_TRUE(edit(to_length(20, "first", transaction(1))).status.ok());
  EXPECT_EQ(edit(Create{{.name = "b", .layout = line(1)}}).status.code, Code::kNoSpace);
  edit(ChangeUser{ChangeUser::Kind::kSetQuota, "ann", 1}, "");
  state.apply(entry::Conclude{id, transaction(1), true});
  EXPECT_EQ(array().layout.length(), 20);
}

TEST_F(Claims, CoordinatesChangeHandsWithTheCommit) {
  const std::string before = ".coordinates/" + std::string(24, 'a');
  const std::string after = ".coordinates/" + std::string(24, 'b');
  edit(create(before));
  edit(create(after), "");
  EXPECT_TRUE(edit(Amend{id, 10, 10, {{kCoordinatesKey, before}}}).status.ok());
  Amend longer = to_length(20, "first", transaction(1, ""));
  longer.changes[kCoordinatesKey] = after;
  EXPECT_TRUE(edit(longer, "").status.ok());
  EXPECT_TRUE(state.directory().open(after, "ann").ok());
  EXPECT_EQ(edit(Remove{after}, "").status.code, Code::kBusy);
  state.apply(entry::Conclude{id, transaction(1, ""), true});
  EXPECT_TRUE(state.directory().open(after, "ann").ok());
  EXPECT_EQ(state.directory().open(before, "ann").code(), Code::kNotFound);
}

TEST_F(Claims, AnEditOfCoordinatesIsStillMadeOverTheQuota) {
  edit(ChangeUser{ChangeUser::Kind::kSetQuota, "ann", 1}, "");
  EXPECT_TRUE(edit(Amend{id, 10, 10, {{kCoordinatesKey, "small"}}}).status.ok());
}

}  // namespace
}  // namespace tarn::catalog
