#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "store/storage/posix_disk.hpp"

namespace tarn::storage {
namespace {

namespace fs = std::filesystem;

class TenancyTest : public ::testing::Test {
 protected:
  void SetUp() override {
    disk_ = std::move(*open_posix_disk(store_));
    file_ = *disk_->open("log", {.create = true});
    ASSERT_TRUE(file_->sync().ok());
    fs::copy(store_, saved_);
    ASSERT_TRUE(file_->sync().ok());
    ASSERT_TRUE(disk_->check_tenancy().ok());
  }
  void TearDown() override { fs::remove_all(root_); }

  void expect_loss() {
    EXPECT_FALSE(disk_->check_tenancy().ok());
    EXPECT_EQ(file_->sync().code, Code::kIo);
  }

  fs::path root_ = fs::temp_directory_path() / fmt::format("tarn-tenancy-{}", ::getpid());
  fs::path store_ = root_ / "store";
  fs::path saved_ = root_ / "saved";
  std::unique_ptr<RealDisk> disk_;
  std::shared_ptr<File> file_;
};

TEST_F(TenancyTest, NoSyncSucceedsInADeletedFolder) {
  fs::remove_all(store_);
  expect_loss();
}

TEST_F(TenancyTest, NorInAFolderThatGaveWayToACopy) {
  fs::rename(store_, root_ / "old");
  fs::rename(saved_, store_);
  expect_loss();
}

TEST_F(TenancyTest, NorOfAFileThatWasReplaced) {
  fs::rename(saved_ / "log", store_ / "log");
  expect_loss();
}

TEST_F(TenancyTest, NorAfterACopyWasWrittenOverTheFiles) {
  fs::copy(saved_, store_, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  expect_loss();
}

TEST_F(TenancyTest, TheDisksOwnChangesAndNewModesAreNoLoss) {
  const auto next = *disk_->open("next", {.create = true});
  ASSERT_TRUE(disk_->rename("next", "log").ok());
  fs::permissions(store_ / "disk.lock", fs::perms::owner_all);
  EXPECT_TRUE(disk_->check_tenancy().ok());
  ASSERT_TRUE(disk_->remove("log").ok());
  EXPECT_TRUE(next->sync().ok());
  EXPECT_TRUE(file_->sync().ok());
  EXPECT_TRUE(disk_->check_tenancy().ok());
}

}  // namespace
}  // namespace tarn::storage
