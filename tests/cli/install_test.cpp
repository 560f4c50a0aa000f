// A program builds against an installation, and runs on a cluster that the installation starts.

#include <regex>

#include "cli/checks.hpp"

namespace tarn::testing {
namespace {

constexpr const char* kProgram = R"(
#include <cstdio>
#include <tarn/tarn.hpp>

int main() {
  const tarn::Domain line{1000};
  auto squares = tarn::create<std::int64_t>("squares", line);
  tarn::forall(line, [=](tarn::Index i) { squares(i) = i * i; });
  std::printf("%ld\n", static_cast<long>(squares(999)));
}
)";

constexpr const char* kProject = R"(
cmake_minimum_required(VERSION 3.25)
project(squares CXX)
find_package(tarn REQUIRED)
add_executable(squares squares.cpp)
target_link_libraries(squares PRIVATE tarn::tarn)
)";

class InstallTest : public ::testing::Test {
 protected:
  void SetUp() override {
    const auto build = std::filesystem::path(built("tarn")).parent_path().parent_path();
    ASSERT_THAT(here({"cmake", "--install", build, "--prefix", "first"}), succeeds());
    std::filesystem::rename(scratch_.path() / "first", prefix_);
    write_text(scratch_.path() / "squares.cpp", kProgram);
  }

  Outcome here(std::vector<std::string> arguments) {
    return run({std::move(arguments), {}, scratch_.path()});
  }

  void expect_answer_from(const std::string& program) {
    const Outcome outcome = here({program});
    EXPECT_THAT(outcome, succeeds());
    EXPECT_EQ(outcome.out, "998001\n");
  }

  Scratch scratch_;
  std::filesystem::path prefix_ = scratch_.path() / "moved here";
};

TEST_F(InstallTest, BuildsWithTheCommand) {
  ASSERT_THAT(here({prefix_ / "bin/tarn", "c++", "squares.cpp", "-o", "squares"}), succeeds());
  expect_answer_from("./squares");
}

TEST_F(InstallTest, TheManualHasAnIndexAndNoBrokenLink) {
  const std::filesystem::path manual = prefix_ / "share/doc/tarn";
  EXPECT_TRUE(exists(manual / "README.md"));
  const std::regex link(R"(\w`?\]\(([\w./-]+)[#)])");
  for (const auto& page : std::filesystem::recursive_directory_iterator(manual)) {
    if (page.path().extension() != ".md") continue;
    const std::string text = read_text(page.path());
    for (std::sregex_iterator found(text.begin(), text.end(), link), end; found != end; ++found)
      EXPECT_TRUE(exists(page.path().parent_path() / found->str(1))) << page << found->str(1);
  }
}

TEST_F(InstallTest, BuildsWithFindPackage) {
  write_text(scratch_.path() / "CMakeLists.txt", kProject);
  ASSERT_THAT(here({"cmake", "-GNinja", "-Bbuild", "-DCMAKE_PREFIX_PATH=" + prefix_.string()}),
              succeeds());
  ASSERT_THAT(here({"cmake", "--build", "build"}), succeeds());
  expect_answer_from("build/squares");
}

TEST_F(InstallTest, FindPackageOptimisesUnlessABuildTypeIsChosen) {
  write_text(scratch_.path() / "CMakeLists.txt", kProject);
  for (const std::string type : {"", "Debug"}) {
    ASSERT_THAT(here({"cmake", "-GNinja", "-Bbuild", "-DCMAKE_PREFIX_PATH=" + prefix_.string(),
                      "-DCMAKE_BUILD_TYPE=" + type, "-DCMAKE_CXX_FLAGS="}),
                succeeds());
    const Outcome commands = here({"ninja", "-C", "build", "-t", "commands"});
    EXPECT_EQ(commands.out.find(" -O3 ") != std::string::npos, type.empty()) << commands.out;
  }
}

}  // namespace
}  // namespace tarn::testing
