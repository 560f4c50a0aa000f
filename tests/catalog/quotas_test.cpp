#include "catalog/state_fixture.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {
namespace {

constexpr std::size_t kLong = 1'000'000;

class Quotas : public CatalogState {
 protected:
  Quotas() {
    for (const char* user : {"ann", "bob"}) edit(ChangeUser{.user = user}, "");
  }

  static Create labelled(std::string name, std::size_t bytes) {
    return {{.name = std::move(name), .attributes = {{"history", std::string(bytes, 'x')}}}};
  }
  static Create series(Index length, Index block) {
    return {
        {.name = "series", .layout = {.extents = {1, 1, 1, length}, .block = {1, 1, 1, block}}}};
  }
  Code relabel(const std::string& name, std::size_t bytes) {
    return edit(SetAttributes{name, {{"history", std::string(bytes, 'y')}}}).status.code;
  }
  void set_quota(std::uint64_t bytes) {
    edit(ChangeUser{ChangeUser::Kind::kSetQuota, "ann", bytes}, "");
  }
};

TEST_F(Quotas, CountAttributesHoweverTheyAreGiven) {
  set_quota(100'000);
  EXPECT_EQ(edit(labelled("a", kLong)).status.code, Code::kOk);
  EXPECT_EQ(edit(labelled("b", kLong)).status.code, Code::kNoSpace);
  const ArrayId b = edit(labelled("b", 1)).array;
  EXPECT_EQ(relabel("b", kLong), Code::kNoSpace);
  EXPECT_EQ(edit(Amend{b, 1, 1, {{"history", std::string(kLong, 'y')}}}).status.code,
            Code::kNoSpace);
}

TEST_F(Quotas, CountAPageForEachSmallBlock) {
  set_quota(800'000);
  EXPECT_EQ(edit(series(100'000, 1)).status.code, Code::kNoSpace);
  EXPECT_EQ(edit(series(Index{1} << 59, 1)).status.code, Code::kNoSpace);
  EXPECT_EQ(edit(series(100'000, 1000)).status.code, Code::kOk);
}

TEST_F(Quotas, TakeBackTheCoordinatesThatARemovedArrayLeft) {
  const std::string left = ".coordinates/" + std::string(24, 'a');
  const std::string fresh = ".coordinates/" + std::string(24, 'b');
  const auto sized = [](std::string name, Index length, const std::string& coordinates = "") {
    Create create = series(length, length);
    create.array.name = std::move(name);
    if (!coordinates.empty()) create.array.attributes[kCoordinatesKey] = coordinates;
    return create;
  };
  set_quota(std::uint64_t{8} * 3000);
  for (const Create& made : {sized(left, 1000), sized("a", 1000, left), sized(fresh, 1000)})
    ASSERT_TRUE(edit(made).status.ok());
  EXPECT_EQ(edit(sized("b", 1000)).status.code, Code::kNoSpace);
  edit(Remove{"a"});
  EXPECT_EQ(edit(sized("b", 2000, left)).status.code, Code::kNoSpace);
  EXPECT_TRUE(state.directory().open(left, "ann").ok());
  EXPECT_TRUE(edit(sized("b", 2000)).status.ok());
  EXPECT_FALSE(state.directory().open(left, "ann").ok());
  EXPECT_TRUE(state.directory().open(fresh, "ann").ok());
}

TEST_F(Quotas, WhatAnEarlierFormatAcceptedIsKeptAndCanShrink) {
  set_quota(1'000'000);
  std::uint64_t sequence = 0;
  for (const Create& old : {labelled("a", kLong), labelled("b", kLong), series(100'000, 1)})
    ASSERT_TRUE(
        state.apply(entry::ApplyOfFormat3{{call(++sequence), 0, old}, {"ann"}}).status.ok());
  EXPECT_EQ(edit(create("c")).status.code, Code::kNoSpace);
  EXPECT_EQ(relabel("a", kLong), Code::kOk);
  EXPECT_EQ(relabel("a", 1), Code::kOk);
  EXPECT_TRUE(edit(Rename{"a", "another"}).status.ok());
  EXPECT_TRUE(edit(Remove{"series"}).status.ok());
  EXPECT_TRUE(edit(create("c")).status.ok());
}

TEST_F(Quotas, AUserWithNoneLeavesOthersSomeOfTheCatalog) {
  int made = 0;
  for (const std::size_t bytes : {kLong, std::size_t{1000}})
    while (edit(labelled(std::to_string(made), bytes)).status.ok()) ++made;
  EXPECT_GT(made, 200);
  EXPECT_EQ(relabel(std::to_string(made - 1), kLong), Code::kLimit);
  EXPECT_TRUE(edit(labelled("bobs", kLong), "bob").status.ok());
  EXPECT_EQ(relabel("0", 1), Code::kOk);
  EXPECT_TRUE(edit(Remove{"1"}).status.ok());
}

}  // namespace
}  // namespace tarn::catalog
