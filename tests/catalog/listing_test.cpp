#include <random>

#include "catalog/state_fixture.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {
namespace {

class Listing : public CatalogState {
 protected:
  // `between` is called after each part but the last.
  std::map<std::string, std::string> list_in_parts(const Directory& directory,
                                                   const std::function<void()>& between) {
    std::map<std::string, std::string> arrays;
    for (List request;; between()) {
      const List::Reply part = directory.list(request, "bob");
      EXPECT_LE(part.arrays.size(), 2 * kMaxListedArrays);
      if (part.is_first) arrays.clear();
      for (const std::string& name : part.gone) arrays.erase(name);
      for (const ArrayInfo& array : part.arrays)
        arrays[array.name] = wire::encode_flat(array).text();
      if (part.is_last) return arrays;
      request.place = part.place;
    }
  }

  Outcome edit_and_keep(Edit edit, const std::string& user) {
    return state.apply(entry::Apply{{call(++edits), edits, std::move(edit)}, user, {kStart}});
  }
};

TEST_F(Listing, IsAsOfItsLastPartWhateverHappensMeanwhile) {
  state.apply(entry::Apply{{call(++edits), 0, ChangeUser{ChangeUser::Kind::kIssueKey, "bob"}}});
  std::mt19937 random(1);
  const auto name = [&] { return std::to_string(random() % 9000); };
  const auto change = [&] {
    const std::array<Edit, 7> choices{
        create(name()),
        create(name()),
        Remove{name()},
        Rename{name(), name()},
        Undelete{name()},
        SetAttributes{name(), {{"day", name()}}},
        Share{name(), "bob", random() % 2 ? Right::read : Right::none}};
    edit_and_keep(choices.at(random() % choices.size()), random() % 2 ? "ann" : "bob");
  };
  for (int k = 0; k < 9000; ++k) edit_and_keep(create(name()), k % 2 == 0 ? "ann" : "bob");
  for (const int changes : {1, 300, 3000}) {
    int parts = 0;
    const auto listed = list_in_parts(state.directory(), [&] {
      ++parts;
      for (int k = 0; k < changes && parts < 4; ++k) change();
      // So many make it start again.
      for (int k = 0; changes == 300 && parts == 1 && k < 20'000; ++k)
        edit_and_keep(SetAttributes{name(), {{"day", name()}}}, "");
    });
    EXPECT_GT(parts, 1);
    EXPECT_GT(listed.size(), 1000);
    const Result<State> reloaded = State::load(flatten(state.save()));
    EXPECT_TRUE(listed == list_in_parts(reloaded->directory(), [] {})) << changes;
  }
}

// They once did, as each part took time for all the arrays before it.
TEST_F(Listing, listings_depose_the_catalogs_leader) {
  constexpr std::size_t kArrays = 5 * kMaxListedArrays;
  for (std::size_t k = 0; k < kArrays; ++k) edit_and_keep(create(std::to_string(k)), "");
  List request;
  std::size_t listed = 0;
  for (bool is_last = false; !is_last;) {
    const List::Reply part = state.directory().list(request, "");
    EXPECT_LE(part.arrays.size(), kMaxListedArrays);
    EXPECT_LT(wire::encode_flat(request).size(), 100);
    listed += part.arrays.size();
    request.place = part.place;
    is_last = part.is_last;
  }
  EXPECT_EQ(listed, kArrays);
}

TEST_F(Listing, KeepsTheLastTwoHundredDeletedArraysOfTwoHundredUsers) {
  const auto remove_one = [&](int user, int number) {
    const std::string name = fmt::format("{}/{}", user, number);
    ASSERT_TRUE(edit_and_keep(create(name), std::to_string(user)).status.ok());
    state.apply(entry::Dropped{edit_and_keep(Remove{name}, std::to_string(user)).array});
  };
  for (int number = 0; number < 200; ++number)
    for (int user = 0; user < 200; ++user) remove_one(user, number);
  for (int number = 200; number < 1200; ++number) remove_one(0, number);
  state = *State::load(flatten(state.save()));
  remove_one(0, 1200);
  EXPECT_EQ(state.directory().deleted().size(), kMaxDeletedArrays);
  for (int user = 1; user < 200; ++user)
    EXPECT_EQ(state.directory().list_deleted("", std::to_string(user)).size(), 200);
  EXPECT_TRUE(edit_and_keep(Undelete{"7/0"}, "7").status.ok());
}

}  // namespace
}  // namespace tarn::catalog
