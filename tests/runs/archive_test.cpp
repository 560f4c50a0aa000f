#include <gmock/gmock.h>

#include <fstream>

#include "node/run_archive.hpp"
#include "support/scratch.hpp"

namespace tarn::node {
namespace {

history::KeptRun run_of(const char* user, const char* program, std::uint64_t id) {
  return {user, {id, program, static_cast<double>(id)}, false, Buffer::copy_of("body")};
}

TEST(RunArchive, MakesRoomAtTheCostOfWhoeverHasMost) {
  const testing::Scratch scratch;
  RunArchive archive(scratch.path(), 100 << 10);
  ASSERT_TRUE(archive.keep(run_of("ann", "rare", 1)).ok());
  ASSERT_TRUE(archive.keep(run_of("bob", "nightly", 2)).ok());
  for (std::uint64_t id = 3; id <= 100; ++id)
    ASSERT_TRUE(archive.keep(run_of("bob", "tiny", id)).ok());

  RunArchive restarted(scratch.path(), 100 << 10);
  const auto runs = restarted.list({.most = 1000});
  EXPECT_EQ(runs.size(), 12);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(scratch.path()), {}), 12);
  EXPECT_EQ(runs.front().summary.id, 100);
  EXPECT_EQ(restarted.list({.user = "ann", .most = 9}).size(), 1);
  EXPECT_EQ(restarted.get("bob", 2)->run.text(), "body");
  EXPECT_FALSE(restarted.get("ann", 2).ok());
}

TEST(RunArchive, KeepsTheLatestVersionAndDropsDamagedFiles) {
  const testing::Scratch scratch;
  RunArchive archive(scratch.path());
  history::KeptRun later = run_of("", "nightly", 1);
  later.summary.seconds = 5;
  ASSERT_TRUE(archive.keep(later).ok());
  ASSERT_TRUE(archive.keep(run_of("", "nightly", 1)).ok());
  EXPECT_EQ(archive.get("", 1)->summary.seconds, 5);

  const os::Path file = std::filesystem::directory_iterator(scratch.path())->path();
  std::fstream(file).seekp(40).put('!');
  EXPECT_EQ(archive.get("", 1).code(), Code::kCorrupt);
  EXPECT_THAT(RunArchive(scratch.path()).list({.most = 9}), ::testing::IsEmpty());
  EXPECT_FALSE(std::filesystem::exists(file));
}

}  // namespace
}  // namespace tarn::node
