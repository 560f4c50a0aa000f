// Each request that names an array, from each kind of user, on each kind of array.
#include <gmock/gmock.h>

#include "cli/store_connection.hpp"
#include "node/request_rows.hpp"
#include "support/local_cluster.hpp"

namespace tarn::node {
namespace {

enum class Sort : std::uint8_t { kOrdinary, kPending, kCoordinates, kTag, kDeleted };

// As docs/operate/users.md and docs/program/copies.md say.
bool is_due(const std::string& role, Takes takes, Sort sort) {
  const bool owns = role == "owner";
  if (sort == Sort::kDeleted)
    return owns && (takes == Takes::kDeletion || takes == Takes::kFinalRemoval);
  const bool writes = (owns || role == "writer") && sort != Sort::kCoordinates;
  const bool reads = owns || role == "writer" || role == "reader";
  const bool is_hidden = sort == Sort::kPending || sort == Sort::kCoordinates;
  switch (takes) {
    case Takes::kReading:
      return reads;
    case Takes::kKnowing:
      return sort == Sort::kCoordinates ? owns : reads;
    case Takes::kListing:
      return is_hidden ? owns && sort == Sort::kCoordinates : reads;
    case Takes::kCopying:
      return reads && !is_hidden;
    case Takes::kRightToWrite:
      return writes;
    case Takes::kWriting:
      return writes && sort != Sort::kTag;
    case Takes::kOwning:
      return owns;
    case Takes::kChanging:
      return owns && writes && sort != Sort::kTag;
    case Takes::kPublishing:
      return owns && sort == Sort::kPending;
    case Takes::kReplacing:
      return owns && sort == Sort::kOrdinary;
    case Takes::kRemoval:
    case Takes::kFinalRemoval:
      return owns && writes;
    case Takes::kDeletion:
    case Takes::kMoreThanAnyUserHas:
      return false;
  }
  return false;
}

class RolesTest : public ::testing::TestWithParam<Sort> {
 protected:
  // The owner is last, as a request of theirs may end the array.
  static constexpr std::array kRoles{"revoked", "stranger", "reader", "writer", "owner"};

  RolesTest() {
    for (const char* role : kRoles) senders_.try_emplace(role, cluster_.issue_key(role));
  }

  void edit(const catalog::Edit& edit) {
    ASSERT_TRUE(senders_.at("owner").edits(edit)) << edit.index();
  }

  Subject make_subject() {
    Sender& owner = senders_.at("owner");
    const Sort sort = GetParam();
    std::string name = owner.new_name(sort == Sort::kPending       ? ".pending/"
                                      : sort == Sort::kCoordinates ? ".coordinates/"
                                                                   : "a");
    std::string shared = name;
    edit(catalog::Create{{.name = name}});
    if (sort == Sort::kCoordinates) {
      shared = owner.new_name("a");
      edit(catalog::Create{{.name = shared, .attributes = {{catalog::kCoordinatesKey, name}}}});
    } else if (sort == Sort::kTag) {
      EXPECT_TRUE(owner.store()
                      .ask(&store::Client::copy, catalog::StartCopy{.from = name, .tag = "t"})
                      .ok());
      shared = name += "@t";
    }
    edit(catalog::Share{shared, "reader", Right::read});
    for (const char* role : {"writer", "revoked"}) edit(catalog::Share{shared, role, Right::write});
    if (sort != Sort::kDeleted) return {name, owner.ask(catalog::Open{name})->id};
    EXPECT_TRUE(owner.store().ask<bool>(&store::Client::remove, name).ok());
    return {name, owner.ask(catalog::ListDeleted{name})->at(0).id};
  }

  testing::LocalCluster cluster_;
  std::map<std::string, Sender> senders_;
};

TEST_P(RolesTest, GetJustWhatIsDue) {
  const std::vector<RequestRow> rows = request_rows();
  std::vector<Subject> subjects(rows.size());
  std::ranges::generate(subjects, [this] { return make_subject(); });
  ASSERT_EQ(cluster_.tarn({"user", "revoke", "revoked"}).exit_code, 0);
  for (std::size_t k = 0; k < rows.size(); ++k) {
    for (const char* role : kRoles) {
      Sender& sender = senders_.at(role);
      EXPECT_EQ(rows[k].is_granted(sender, subjects[k]), is_due(role, rows[k].takes, GetParam()))
          << "row " << k << ", method " << rows[k].method << ", " << role << ": "
          << sender.last().message;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Arrays, RolesTest,
    ::testing::Values(Sort::kOrdinary, Sort::kPending, Sort::kCoordinates, Sort::kTag,
                      Sort::kDeleted),
    [](const auto& info) {
      return (std::array{"Ordinary", "Pending", "Coordinates", "Tag", "Deleted"}[info.index]);
    });

}  // namespace
}  // namespace tarn::node
