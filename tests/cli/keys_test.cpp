#include "cli/checks.hpp"

namespace tarn::testing {
namespace {

using ::testing::ContainsRegex;

Outcome nightly_as(const LocalCluster& cluster, const std::string& config) {
  Command command =
      cluster.command({built("nightly"), "--lat", "256", "--lon", "320", "--cycles", "1"});
  command.environment["TARN_CLUSTER"] = config;
  return run(command);
}

TEST(RekeyTest, RefusesOldKeysAndKeepsUsersArraysAndShares) {
  const LocalCluster cluster;
  const std::string ann = cluster.issue_key("ann");
  const std::string bob = cluster.issue_key("bob");
  ASSERT_EQ(nightly_as(cluster, ann).exit_code, 0);
  EXPECT_THAT(cluster.tarn({"share", "nightly/", "ann", "--cluster", bob}),
              fails_saying("no array"));
  ASSERT_EQ(cluster.tarn({"share", "nightly/", "bob", "--cluster", ann}).exit_code, 0);
  const std::string listed = cluster.tarn({"ls", "-l", "--cluster", bob}).out;
  EXPECT_THAT(listed, ContainsRegex("ann +[0-9]+  nightly/field.*ann +[0-9]+  nightly/hits"));
  const std::string mean = cluster.tarn({"stats", "nightly/field"}).out;

  const std::filesystem::path leaked = cluster.folder() / "leaked";
  std::filesystem::create_directory(leaked);
  for (const char* file : {"cluster.toml", "client.key", "node.key"})
    std::filesystem::copy(cluster.folder() / file, leaked);
  EXPECT_THAT(cluster.tarn({"user", "key", "operator", "--to", leaked / "new"}),
              fails_saying("tarn rekey"));
  EXPECT_THAT(cluster.tarn({"rekey"}), fails_saying("stop nodes 0-2 first"));
  EXPECT_THAT(cluster.tarn({"rekey", "--cluster", ann}), fails_saying("only the operator"));
  ASSERT_EQ(tarn({"down", "--dir", cluster.folder()}).exit_code, 0);
  ASSERT_EQ(cluster.tarn({"rekey"}).exit_code, 0);
  cluster.restart();
  EXPECT_THAT(cluster.tarn({"status", "--json"}).out, ContainsRegex("\"bytes_free\": [1-9]"));

  for (const std::string& old : {ann, (leaked / "cluster.toml").string()})
    EXPECT_THAT(cluster.tarn({"status", "--cluster", old}), fails_saying("key"));
  ASSERT_EQ(cluster.tarn({"user", "key", "bob", "--to", leaked / "bob"}).exit_code, 0);
  const std::string again = leaked / "bob/cluster.toml";
  EXPECT_EQ(cluster.tarn({"ls", "-l", "--cluster", again}).out, listed);
  EXPECT_EQ(cluster.tarn({"stats", "nightly/field", "--cluster", again}).out, mean);
}

// Its files change one at a time, so these are all the states that a kill can leave.
TEST(RekeyTest, LeavesAClusterThatStartsWhereverItIsKilled) {
  namespace fs = std::filesystem;
  const LocalCluster cluster;
  const fs::path folder = cluster.folder();
  constexpr auto kOver = fs::copy_options::overwrite_existing;
  for (const std::vector<std::string>& still_old :
       {std::vector<std::string>{"client.key", "node.key"}, {"client.key"}, {}}) {
    ASSERT_EQ(tarn({"down", "--dir", folder}).exit_code, 0);
    for (const std::string& file : still_old)
      fs::copy(folder / file, folder / (file + ".old"), kOver);
    ASSERT_EQ(cluster.tarn({"rekey"}).exit_code, 0);
    fs::copy(folder / "client.key", folder / "client.key.new");
    for (const std::string& file : still_old) fs::rename(folder / (file + ".old"), folder / file);
    cluster.restart();
    EXPECT_EQ(cluster.tarn({"ls"}).exit_code, 0);
  }
}

}  // namespace
}  // namespace tarn::testing
