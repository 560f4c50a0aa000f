#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <regex>

#include "base/os/process.hpp"
#include "net/config/cluster.hpp"
#include "net/config/keys.hpp"
#include "net/config/node_limits.hpp"
#include "net/config/program_limits.hpp"

namespace tarn::config {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr const char* kGood = R"(format = 1
id = "00000000000000ab"
memory = "2G"
[[node]]
id = 2
host = "c"
port = 7000
[[node]]
id = 0
host = "a"
port = 7000
[[node]]
id = 1
host = "b"
port = 7001
)";

class ConfigTest : public testing::Test {
 protected:
  ~ConfigTest() override { fs::remove_all(folder); }

  static fs::path make_folder() {
    std::string name = fs::temp_directory_path() / "tarn-config-XXXXXX";
    TARN_CHECK(mkdtemp(name.data()) != nullptr);
    return name;
  }

  Result<Cluster> read(const std::string& text) const {
    fs::remove(file);  // Truncating a file makes some file systems flush it.
    std::ofstream(file) << text;
    return read_cluster(file);
  }

  // The fault for the good file with one change, from its line number on.
  std::string fault_with(const std::string& before, const std::string& after) const {
    std::string text = kGood;
    const Status status = read(text.replace(text.find(before), before.size(), after)).status();
    EXPECT_EQ(status.code, Code::kInvalid);
    EXPECT_THAT(status.message, testing::StartsWith(file.string() + ":"));
    return status.message.substr(file.string().size() + 1);
  }

  fs::path folder = make_folder();
  fs::path file = folder / "cluster.toml";
};

TEST_F(ConfigTest, ReadsAFileWithDefaults) {
  const auto cluster = read(kGood);
  ASSERT_TRUE(cluster.ok()) << cluster.status().message;
  EXPECT_EQ(*cluster, (Cluster{0xab,
                               1,
                               std::uint64_t{2} << 30,
                               0,
                               folder / "node.key",
                               folder / "client.key",
                               {{NodeId{0}, "a", 7000, "a"},
                                {NodeId{1}, "b", 7001, "b"},
                                {NodeId{2}, "c", 7000, "c"}}}));
}

TEST_F(ConfigTest, ToleratesAByteOrderMarkAndWindowsLineEnds) {
  const auto cluster = read("\xEF\xBB\xBF" + std::regex_replace(kGood, std::regex("\n"), "\r\n"));
  ASSERT_TRUE(cluster.ok()) << cluster.status().message;
  EXPECT_EQ(*cluster, *read(kGood));
}

TEST_F(ConfigTest, NamesTheLineAndCauseOfEachMistake) {
  const std::vector<std::array<std::string, 3>> mistakes = {
      {"format = 1", "format = 2\nnew = 1", "1: this is format 2"},
      {"format = 1", "", "1: 'format' is missing"},
      {"00000000000000ab", "ab", "2: 'id' must be 16 hexadecimal digits"},
      {"memory", "memroy", "3: unknown key 'memroy'"},
      {"\"2G\"", "\"lots\"", "3: 'lots' is not a size"},
      {"\"2G\"", "2", "3: 'memory' must be text"},
      {"memory = \"2G\"", "threads = 0", "3: 'threads' must be a whole number from 1"},
      {"\"c\"", "\"c", "6: "},
      {"\"c\"", "\"\"", "4: 'host' must be"},
      {"host = \"a\"", "", "8: 'host' is missing"},
      {"7001", "70000", "15: 'port' must be a whole number from 1 to 65535"},
      {"7001", "7001\nport = 7002", "16: "},
      {"7001", "7001\nrock = \"r\"", "16: unknown key 'rock'"},
      {"id = 1", "id = 0", "12: two nodes have the id 0"},
      {"\"a\"", "\"c\"", "8: two nodes have the address c:7000"},
      {"\"b\"", "\"a\"", "4: two machines"},
      {"\"b\"", "\"a\"\nrack = \"r\"", "12: machine 'a' is in two racks"},
      {"[[node]]\nid = 1\nhost = \"b\"\nport = 7001\n", "", "4: a cluster needs at least 3 nodes"},
  };
  for (const auto& [before, after, fault] : mistakes) {
    EXPECT_THAT(fault_with(before, after), testing::StartsWith(fault));
  }
}

TEST_F(ConfigTest, SurvivesEveryTruncationAndStrayByte) {
  const std::string good = kGood;
  for (std::size_t position = 0; position < good.size(); ++position) {
    for (const char stray : {'\0', '\xff', '[', '"', '=', '.'}) {
      std::string text = good;
      text[position] = stray;
      for (const Code code : {read(text).code(), read(text.substr(0, position + 1)).code()}) {
        EXPECT_THAT(code, testing::AnyOf(Code::kOk, Code::kInvalid));
      }
    }
  }
}

TEST_F(ConfigTest, NamesAFileThatCannotBeRead) {
  EXPECT_EQ(read_cluster(file).code(), Code::kNotFound);
  EXPECT_THAT(read_cluster(file).status().message, HasSubstr(file.string()));
  EXPECT_THAT(read_cluster(folder).status().message, HasSubstr("Is a directory"));
}

TEST_F(ConfigTest, AProgramGetsLittleOfAMachineWithoutNodesUnlessTheOperatorSaysOtherwise) {
  Cluster cluster{.threads = 64, .nodes = {{NodeId{0}, "no-such-machine.invalid", 7000}}};
  EXPECT_LE(program_limits(cluster).threads, 2);
  EXPECT_LE(program_limits(cluster).memory_bytes, 512 << 20);
  cluster.nodes[0].host = "127.0.0.1";
  EXPECT_EQ(program_limits(cluster).threads, std::min(os::available_cores(), 64U));
  cluster.program_threads = 1;
  cluster.program_memory_bytes = 1 << 20;
  EXPECT_EQ(program_limits(cluster).threads, 1);
  EXPECT_EQ(program_limits(cluster).memory_bytes, 1 << 20);
}

TEST_F(ConfigTest, WritesWhatItReadsAndTheFolderCanMove) {
  Cluster cluster = *read(kGood);
  cluster.nodes[0].rack = "r\"1\\ é";
  cluster.disk_bytes = 1'000'000;
  cluster.repair_after_s = 5;
  cluster.program_threads = 0;
  cluster.program_memory_bytes = 64 << 20;
  cluster.founders = cluster.nodes;
  cluster.nodes.push_back({NodeId{3}, "d", 7000, "d"});
  cluster.client_key = "/elsewhere/ada.key";
  ASSERT_TRUE(write_cluster(file, cluster).ok());
  EXPECT_EQ(*read_cluster(file), cluster);

  fs::create_directory(folder / "moved");
  fs::rename(file, folder / "moved/cluster.toml");
  cluster.node_key = folder / "moved/node.key";
  EXPECT_EQ(*read_cluster(folder / "moved/cluster.toml"), cluster);
}

TEST_F(ConfigTest, CreatesAClusterWithPrivateKeysOnce) {
  Cluster plan{.nodes = read(kGood)->nodes};
  fs::remove(file);
  const auto cluster = create_cluster(file, plan);
  ASSERT_TRUE(cluster.ok()) << cluster.status().message;
  EXPECT_EQ(*cluster, *read_cluster(file));
  for (const fs::path& key : {cluster->node_key, cluster->client_key}) {
    EXPECT_EQ(fs::status(key).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  EXPECT_EQ(read_client_key(cluster->client_key)->secret,
            make_client_key(*read_node_key(cluster->node_key), "", 0)->secret);
  EXPECT_EQ(create_cluster(file, plan).code(), Code::kExists);
}

TEST_F(ConfigTest, WritesNothingForABadCluster) {
  EXPECT_EQ(create_cluster(file, {}).code(), Code::kInvalid);
  EXPECT_TRUE(fs::is_empty(folder));
}

TEST_F(ConfigTest, KeysAreReadBackAndBadOnesAreRefused) {
  const fs::path path = folder / "ada.key";
  const ClientKey key = *make_client_key(make_node_key(), "ada", 3);
  ASSERT_TRUE(write_key(path, key).ok());
  const ClientKey back = *read_client_key(path);
  EXPECT_EQ(std::tie(back.user, back.generation, back.secret),
            std::tie(key.user, key.generation, key.secret));
  EXPECT_THAT(read_node_key(path).status().message, HasSubstr("a client key, but a node key"));
  std::ofstream(path) << "format = 1\nkind = 'node'\nsecret = 'abcd'\n";
  EXPECT_THAT(read_node_key(path).status().message, HasSubstr("ada.key:3: 'secret' must be 64"));
  EXPECT_EQ(make_client_key({}, "a b", 0).code(), Code::kInvalid);
  EXPECT_EQ(make_client_key({}, std::string(33, 'a'), 0).code(), Code::kInvalid);
}

TEST(Sizes, HaveBinaryUnits) {
  EXPECT_EQ(*parse_size("1000"), 1000);
  EXPECT_EQ(*parse_size("512m"), 512 << 20);
  EXPECT_EQ(*parse_size("3 KB"), 3072);
  EXPECT_EQ(*parse_size("4GiB"), std::uint64_t{4} << 30);
  for (const char* bad : {"", "G", "-1", "1.5G", "4X", "4GG", "4iB", "99999999999T"}) {
    EXPECT_EQ(parse_size(bad).code(), Code::kInvalid) << bad;
  }
}

TEST(Sizes, ANodeNeedsRoomToWork) {
  EXPECT_EQ(*parse_node_limit("memory", "0"), 0);
  EXPECT_EQ(*parse_node_limit("memory", "4M"), 4 << 20);
  EXPECT_EQ(*parse_node_limit("memory", "1000000000"), 1'000'000'000);
  EXPECT_EQ(*parse_node_limit("disk", "1M"), 1 << 20);
  EXPECT_EQ(parse_node_limit("disk", "500").code(), Code::kInvalid);
  for (const char* bad : {"64", "64000", "512K", "1.5G"})
    EXPECT_EQ(parse_node_limit("memory", bad).code(), Code::kInvalid) << bad;
}

}  // namespace
}  // namespace tarn::config
