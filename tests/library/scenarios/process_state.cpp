// No function of the C library silently sees a worker's descriptors, folder or buffers for main's.
#include <dirent.h>
#include <fcntl.h>
#include <glob.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iomanip>
#include <iostream>
#include <sstream>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

namespace fs = std::filesystem;

template <class Use>
std::string refusal_of(Use use) {
  return error_from([=] { forall(Domain(1), [=](Index) { static_cast<void>(use()); }); });
}

TEST(ProcessState, MainsDescriptorsAreRefused) {
  const int file = ::open("/proc/self/exe", O_RDONLY);
  const auto expect_refused = [](auto use) {
    EXPECT_THAT(refusal_of(use), HasSubstr("descriptor"));
  };
  expect_refused([=] { return write(file, "x", 1); });
  expect_refused([=] { return lseek(file, 0, SEEK_END); });
  expect_refused([=] { return dprintf(file, "%f", 0.5); });
  expect_refused([=] { return mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file, 0); });
  expect_refused([=] { return fdopen(file, "r"); });
  expect_refused([=] { return close(file); });
  expect_refused([=] {
    struct stat facts {};
    return fstat(file, &facts);
  });
  close(file);
}

TEST(ProcessState, ABodyMayUseItsOwnDescriptors) {
  const auto size_of_passwd = [](Index) {
    std::FILE* stream = std::fopen("/etc/passwd", "r");
    const int copy = fcntl(fileno(stream), F_DUPFD_CLOEXEC, 0);
    std::fclose(stream);
    const Index size = lseek(copy, 0, SEEK_END);
    void* page = mmap(nullptr, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, 0, 0);
    return close(copy) + munmap(page, 1) + (size > 0 ? 1 : 0);
  };
  EXPECT_EQ(reduce(Domain(100), sum, size_of_passwd), 100);
}

TEST(ProcessState, RelativePathsAreRefused) {
  const auto expect_refused = [](auto use) { EXPECT_THAT(refusal_of(use), HasSubstr("\"old")); };
  expect_refused([] { return std::remove("old.csv"); });
  expect_refused([] { return std::rename("old.csv", "new.csv"); });
  expect_refused([] { return mkdir("old", 0700); });
  expect_refused([] { return creat("old.csv", 0600); });
  expect_refused([] { return fs::remove("old.csv"); });
  expect_refused([] {
    dirent** entries = nullptr;
    return scandir("old-data", &entries, nullptr, nullptr);
  });
  expect_refused([] {
    struct stat facts {};
    return fstatat(AT_FDCWD, "old.csv", &facts, 0);
  });
  expect_refused([] {
    glob_t found{};
    return glob("old/*.csv", 0, nullptr, &found);
  });
}

TEST(ProcessState, AFileInMainsTemporaryFolderIsNotTakenForMissing) {
  const auto has_it = [pid = getpid()](Index) {
    return fs::exists(fs::temp_directory_path() / ("gain-" + std::to_string(pid))) ? 1 : 0;
  };
  EXPECT_EQ(reduce(Domain(3), sum, has_it), 0);
  const fs::path staged = fs::temp_directory_path() / ("gain-" + std::to_string(getpid()));
  std::ofstream(staged) << 2.5;
  EXPECT_EQ(reduce(Domain(3), sum, has_it), 3);
  fs::remove(staged);
}

TEST(ProcessState, StreamsAreAsMainHasSetThem) {
  const auto fill = [](Index) { return Index{std::cout.fill()}; };
  std::cout.fill('0');
  const Index found = reduce(Domain(1), sum, fill);
  std::cout.fill(' ');
  EXPECT_EQ(found, '0');

  const auto report = [] { return (std::clog << "day 7\n").good(); };
  std::ostringstream log;
  std::streambuf* const before = std::clog.rdbuf(log.rdbuf());
  EXPECT_EQ(reduce(Domain(1), sum, fill), ' ');
  const std::string refusal = refusal_of(report);
  std::clog.rdbuf(before);
  EXPECT_THAT(refusal, HasSubstr("a buffer or a locale of its own"));
  ::testing::internal::CaptureStderr();
  forall(Domain(1), [=](Index) { report(); });
  EXPECT_EQ(::testing::internal::GetCapturedStderr(), "day 7\n");
}

TEST(ProcessState, AStreamMayHaveAnothersBufferAndANamedLocale) {
  std::streambuf* const before = std::clog.rdbuf(std::cout.rdbuf());
  const std::locale locale = std::clog.imbue(std::locale("C.UTF-8"));
  ::testing::internal::CaptureStdout();
  const std::string error =
      refusal_of([] { return (std::clog << std::clog.getloc().name()).good(); });
  const std::string printed = ::testing::internal::GetCapturedStdout();
  std::clog.imbue(locale);
  std::clog.rdbuf(before);
  EXPECT_EQ(error, "no error");
  EXPECT_EQ(printed, "C.UTF-8");
}

TEST(ProcessState, AScratchFileLeavesItsLoopParallel) {
  const auto write_one = [](Index) {
    std::string path = std::string(std::getenv("TMPDIR")) + "/scratch-XXXXXX";
    const int file = mkstemp(path.data());
    unlink(path.c_str());
    const Index written = write(file, "x", 1);
    close(file);
    return written;
  };
  ::testing::internal::CaptureStderr();
  const Index total = reduce(Domain(20), sum, write_one);
  EXPECT_EQ(::testing::internal::GetCapturedStderr(), "");
  EXPECT_EQ(total, 20);
}

}  // namespace
}  // namespace tarn::scenario
