#include "backup/folder.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "support/scratch.hpp"

namespace tarn::backup {
namespace {

using ::testing::HasSubstr;

Folder folder_at(const os::Path& path) { return std::move(*Folder::open(path, 0)); }

class BackupFolder : public ::testing::Test {
 protected:
  FileId begin_and_write(const order::Attempt& attempt) const {
    EXPECT_TRUE(folder.begin(attempt).ok());
    return *folder.write(attempt, GroupId{7}, blobs);
  }

  const testing::Scratch scratch;
  const Folder folder = folder_at(scratch.path());
  const Blobs blobs{storage::Blob::of(Buffer::copy_of("one")),
                    storage::Blob::of(Buffer::copy_of("two"))};
  const Blobs manifest = as_blobs(Manifest{});
};

TEST_F(BackupFolder, NamesAFileThatIsChangedOrCutAtAnyByte) {
  const FileId file = begin_and_write({1, 1});
  const auto path = scratch.path() / fmt::format("data/000001/7/{:016x}", file.token);
  const std::string whole = testing::read_text(path);
  ASSERT_TRUE(folder.read(file).ok());
  for (std::size_t k = 0; k < whole.size(); ++k) {
    std::string changed = whole;
    changed[k] ^= 1;
    for (const std::string& contents : {changed, whole.substr(0, k), whole + whole[k]}) {
      testing::write_text(path, contents);
      EXPECT_THAT(folder.read(file).status().message, HasSubstr(path.string())) << k;
      EXPECT_THAT(folder.check(file, false).message, HasSubstr(path.string())) << k;
    }
  }
}

TEST_F(BackupFolder, GivesANumberToOneAttempt) {
  ASSERT_TRUE(folder.begin({1, 1}).ok());
  EXPECT_EQ(folder.begin({1, 2}).code(), Code::kConflict);
  EXPECT_TRUE(folder.begin({1, 1}).ok());
  const testing::Scratch unshared;
  EXPECT_THAT(folder_at(unshared.path()).check_begun({1, 1}).message, HasSubstr("must share"));
}

TEST_F(BackupFolder, TellsThatABackupIsRunningByItsPulse) {
  ASSERT_TRUE(folder.begin({1, 1}).ok());
  const std::jthread heart([this](const std::stop_token& stop) {
    while (!stop.stop_requested() && folder.pulse({1, 1}).ok())
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
  });
  EXPECT_TRUE(testing::eventually([this] { return folder.survey(true)->is_running; }));
}

TEST_F(BackupFolder, AnAttemptThatWasOvertakenOrPrunedCannotFinish) {
  begin_and_write({1, 1});
  begin_and_write({2, 2});
  EXPECT_FALSE(folder.finish({1, 1}, manifest).ok());
  ASSERT_TRUE(folder.prune({.through = 2}).ok());
  EXPECT_FALSE(folder.write({2, 2}, GroupId{7}, blobs).ok());
  EXPECT_FALSE(folder.finish({2, 2}, manifest).ok());
  EXPECT_THAT(folder.survey(false)->complete, ::testing::IsEmpty());
  EXPECT_EQ(folder.survey(false)->last, 2);
}

TEST_F(BackupFolder, NothingDeletesABackupThatHasJustFinished) {
  const FileId file = begin_and_write({1, 1});
  ASSERT_TRUE(folder.finish({1, 1}, manifest).ok());
  EXPECT_EQ(folder.prune({.through = 1}).code(), Code::kConflict);
  EXPECT_TRUE(folder.give_up({1, 1}).ok());
  EXPECT_TRUE(folder.read(file).ok());
}

TEST_F(BackupFolder, ANodeThatWakesLateNeitherRevivesNorClearsAPrunedBackup) {
  const FileId file = begin_and_write({1, 1});
  ASSERT_TRUE(folder.finish({1, 1}, manifest).ok());
  begin_and_write({2, 2});
  ASSERT_TRUE(folder.finish({2, 2}, manifest).ok());
  const std::uint64_t checksum = folder.read_manifest(1).checksum;
  ASSERT_TRUE(folder.prune({2, {{2, checksum}}, {{1, checksum}}, {file}}).ok());
  EXPECT_FALSE(folder.begin({1, 1}).ok());
  EXPECT_FALSE(folder.finish({1, 1}, manifest).ok());
  EXPECT_FALSE(folder.give_up({1, 1}).ok());
  EXPECT_FALSE(folder.prune({.through = 1}).ok());
  EXPECT_FALSE(folder.prune({2, {{2, checksum + 1}}}).ok());
  EXPECT_THAT(folder.survey(false)->complete, ::testing::ElementsAre(2));
  EXPECT_TRUE(folder.read(file).ok());
}

TEST_F(BackupFolder, IsToldFromAnyOtherByItsIdentity) {
  const std::uint64_t identity = folder.begin({1, 1})->identity;
  EXPECT_TRUE(Folder::open(scratch.path(), identity).ok());
  const testing::Scratch other;
  EXPECT_EQ(Folder::open(other.path(), identity).code(), Code::kInvalid);
  ASSERT_TRUE(folder_at(other.path()).begin({1, 1}).ok());
  EXPECT_EQ(Folder::open(other.path(), identity).code(), Code::kInvalid);
}

}  // namespace
}  // namespace tarn::backup
