#include "node/executable_cache.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tarn::node
