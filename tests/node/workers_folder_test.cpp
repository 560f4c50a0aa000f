#include "node/workers_folder.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include "support/scratch.hpp"

namespace tarn::node {
namespace {

namespace fs = std::filesystem;

// Without root's power over modes.
bool makes_a_mess_and_clears_it(const fs::path& folder) {
  if (::chdir(folder.c_str()) != 0 ||
      (::getuid() == 0 && (::chown(".", 65534, 65534) != 0 || ::setuid(65534) != 0)))
    return false;
  const os::Descriptor top = std::move(*os::open(".", O_RDONLY));
  fs::create_directories("scratch-1/shut/inner");
  testing::write_text("scratch-1/shut/inner/file", "x");
  testing::write_text("notes", "kept");
  fs::create_symlink("../notes", "scratch-1/link");
  fs::permissions("scratch-1/shut/inner", fs::perms::owner_exec);
  fs::permissions("scratch-1/shut", fs::perms::none);
  fs::current_path("scratch-1");
  for (int depth = 0; depth < 1500; ++depth) {
    if (::mkdir("deeper", 0300) != 0 || ::chdir("deeper") != 0) return false;
  }
  return ::fchdir(top.get()) == 0 && clear_workers_folder(".") == 0 && !fs::exists("scratch-1") &&
         testing::read_text("notes") == "kept";
}

TEST(WorkersFolderTest, IsClearedWhateverItsModesAndDepth) {
  const testing::Scratch scratch;
  EXPECT_EXIT(std::_Exit(makes_a_mess_and_clears_it(scratch.path()) ? 0 : 1),
              ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tarn::node
