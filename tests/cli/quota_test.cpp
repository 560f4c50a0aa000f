// A user talks to real nodes without the library.
#include "cli/checks.hpp"
#include "cli/store_connection.hpp"

namespace tarn::testing {
namespace {

class FloodTest : public ::testing::TestWithParam<bool> {};  // Whether its user has a quota.

TEST_P(FloodTest, StopsAtTheQuotasMarginAndDiscardsNobodysDeletedArray) {
  const LocalCluster cluster(3, {"--disk", "32M"});
  const auto anns = std::move(*cli::StoreConnection::open(cluster.issue_key("ann")));
  const catalog::ArrayInfo kept{.name = "kept"};
  ASSERT_TRUE(anns->ask<catalog::ArrayInfo>(&store::Client::create, kept).ok());
  ASSERT_TRUE(anns->ask<bool>(&store::Client::remove, kept.name).ok());
  const std::filesystem::path key = cluster.issue_key("bob");
  ASSERT_THAT(cluster.tarn({"user", "quota", "bob", GetParam() ? "1M" : "none"}), succeeds());

  const auto bobs = std::move(*cli::StoreConnection::open(key));
  const GroupId group{0};
  const store::Transaction unsaved = bobs->client().begin(group);
  const auto mebibyte = storage::Blob::of(Buffer::adopt(std::string(1 << 20, 'x')));
  Status status;
  std::uint64_t sent = 0;
  for (; status.ok() && sent < 64; ++sent) {
    status = bobs->ask(&store::Client::upload, group, BlobId{unsaved.id, sent}, mebibyte,
                       storage::Sequel::kNone)
                 .status();
  }
  EXPECT_EQ(status.code, GetParam() ? Code::kLimit : Code::kNoSpace) << status.message;
  EXPECT_EQ(sent <= 4 + 16, GetParam()) << sent;
  EXPECT_THAT(cluster.tarn({"user", "list"}).out,
              ::testing::ContainsRegex("bob .* [5-9][0-9]\\.[0-9] MiB +0.0 MiB +normal"));
  EXPECT_FALSE(*bobs->ask<bool>(&store::Client::make_room));
  EXPECT_TRUE(anns->ask(&store::Client::undelete, catalog::Undelete{kept.name}).ok());
}

INSTANTIATE_TEST_SUITE_P(Quota, FloodTest, ::testing::Bool());

}  // namespace
}  // namespace tarn::testing
