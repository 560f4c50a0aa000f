#include "node/executable_cache.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "net/event_loop.hpp"
#include "support/scratch.hpp"

namespace tarn::node {
namespace {

using Executable = ExecutableCache::Executable;

class ExecutableCacheTest : public ::testing::Test {
 protected:
  Result<Executable> get(const std::string& contents, bool send) {
    std::optional<Result<Executable>> outcome;
    const Buffer bytes = Buffer::copy_of(contents);
    cache_.get("", digest_of(bytes.bytes()), send ? bytes : Buffer{}, [&](Result<Executable> file) {
      outcome = std::move(file);
      loop_.stop();
    });
    loop_.run();
    return std::move(*outcome);
  }
  Result<Executable> put(const std::string& contents) { return get(contents, true); }
  bool has(const std::string& contents) { return get(contents, false).ok(); }

  testing::Scratch scratch_;
  net::EventLoop loop_;
  ExecutableCache cache_{loop_, scratch_.path(), 10};
};

TEST_F(ExecutableCacheTest, DeletesTheLeastRecentlyUsed) {
  ASSERT_TRUE(put("aaaa").ok());
  const os::Path second = **put("bbbb");
  EXPECT_EQ(testing::read_text(second), "bbbb");
  ASSERT_TRUE(has("aaaa"));
  ASSERT_TRUE(put("cccc").ok());
  EXPECT_TRUE(has("aaaa"));
  EXPECT_FALSE(has("bbbb"));
  EXPECT_TRUE(has("cccc"));
  EXPECT_TRUE(testing::eventually([&] { return !std::filesystem::exists(second); }));
}

TEST_F(ExecutableCacheTest, KeepsWhatIsInUseBeyondTheLimit) {
  const auto running = put("larger than the whole cache");
  ASSERT_TRUE(put("another").ok());
  EXPECT_TRUE(has("larger than the whole cache"));
  EXPECT_TRUE(has("another"));
}

TEST_F(ExecutableCacheTest, NeverHandsOutADamagedCopy) {
  const auto damage = [](const os::Path& file) {
    std::filesystem::remove(file);
    std::ofstream(file) << "aaab";
  };
  const auto running = put("aaaa");
  damage(**running);
  EXPECT_EQ(get("aaaa", false).code(), Code::kNotFound);
  damage(**put("aaaa"));
  EXPECT_EQ(testing::read_text(**put("aaaa")), "aaaa");
  EXPECT_TRUE(has("aaaa"));
}

TEST_F(ExecutableCacheTest, ChecksAllOfALargeCopy) {
  const std::string large((3 << 20) + 1, 'a');
  const auto running = put(large);
  EXPECT_TRUE(has(large));
  std::filesystem::permissions(**running, std::filesystem::perms::owner_all);
  std::filesystem::resize_file(**running, large.size() - 1);
  EXPECT_FALSE(has(large));
}

TEST_F(ExecutableCacheTest, MakesItsFolderAgain) {
  ASSERT_TRUE(put("aaaa").ok());
  std::filesystem::remove_all(scratch_.path());
  EXPECT_FALSE(has("aaaa"));
  const auto again = put("aaaa");
  ASSERT_TRUE(again.ok());
  EXPECT_EQ(testing::read_text(**again), "aaaa");
}

TEST_F(ExecutableCacheTest, AFolderThatCannotBeMadeIsADisksFault) {
  std::filesystem::remove_all(scratch_.path());
  std::filesystem::create_symlink("nowhere/at/all", scratch_.path());
  EXPECT_EQ(put("aaaa").code(), Code::kIo);
}

}  // namespace
}  // namespace tarn::node
