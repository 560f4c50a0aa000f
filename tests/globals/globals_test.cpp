// Runs program/program.cpp as a caller, and then again as its worker.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdio>
#include <filesystem>

namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Lines = std::vector<std::string>;

constexpr const char* kRefused = "caller's memory";

// A sanitizer has its heap at the same addresses in every process.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kHasOwnHeap = false;
#else
constexpr bool kHasOwnHeap = true;
#endif

// So large that it doesn't travel.
constexpr const char* kLargeTable = "TABLE=100000";

class Processes : public ::testing::Test {
 protected:
  Processes() : folder_(mkdtemp((::testing::TempDir() + "globals-XXXXXX").data())) {}
  ~Processes() override { std::filesystem::remove_all(folder_); }

  Lines run(const std::string& prefix, const std::string& role, const std::string& name) const {
    const std::string addresses =
        role == "worker" ? " LD_BIND_NOW=1 TARN_CALLER_ADDRESSES=$(cat " + folder_ + "/addresses)"
                         : "";
    const std::string command =
        prefix + addresses + " '" PROGRAM "' " + role + " " + name + " " + folder_;
    FILE* output = popen(command.c_str(), "r");
    Lines lines(1);
    for (int next = 0; (next = std::fgetc(output)) != EOF;) {
      if (next == '\n') {
        lines.emplace_back();
      } else {
        lines.back() += static_cast<char>(next);
      }
    }
    EXPECT_EQ(pclose(output), 0) << command;
    lines.pop_back();
    return lines;
  }

  Lines results(const std::string& name, const std::string& caller, const std::string& worker) {
    captures = run(caller, "caller", name);
    return run(worker, "worker", name);
  }

  std::string folder() const { return folder_; }

  Lines captures;

 private:
  std::string folder_;
};

// The parameter is the environment of both processes.
class Globals : public Processes, public ::testing::WithParamInterface<const char*> {
 protected:
  Lines results(const std::string& name) {
    return Processes::results(name, GetParam(), GetParam());
  }
};

INSTANTIATE_TEST_SUITE_P(Origins, Globals, ::testing::Values("TABLE=0", kLargeTable));

TEST_P(Globals, ScalarsFollowTheCallerThereAndBack) {
  EXPECT_THAT(
      results("scalars"),
      ElementsAre("1 0 0 0 0", "1 0 0 0 0", "0.25 7 1 31274997404922 52776558133248", "1 0 0 0 0"));
  EXPECT_EQ(captures[1], "same");
  EXPECT_EQ(captures[3], captures[0]);
}

TEST_P(Globals, PointersIntoTheProgramAndItsLibrariesHold) {
  EXPECT_THAT(results("pointers"), ElementsAre("new 3 1"));
}

TEST_P(Globals, NumbersThatEqualAddressesKeepTheirValues) {
  EXPECT_THAT(results("addresses"), ElementsAre("0 changed, 6"));
}

TEST_P(Globals, AnExceptionPassesThroughModulesThatHaveMoved) {
  EXPECT_THAT(results("exception"), ElementsAre("stoi"));
}

TEST_P(Globals, AWriteIsStoppedAndNamed) {
  EXPECT_THAT(results("write"), ElementsAre("wrote the static variable `step`"));
  EXPECT_THAT(results("write_owned"), ElementsAre("wrote memory that `early` owns"));
}

TEST_P(Globals, ChangesInsideContainersTravel) {
  EXPECT_THAT(results("in_place"), ElementsAre("20 9 A 11"));
}

TEST_P(Globals, WhatMainAllocatedTravels) {
  EXPECT_THAT(results("allocated"),
              ElementsAre("100 4 0.5 short 2 4 9", "100 4 0.5 short 2 4 9", "100 4 3 short 2 4 9"));
  EXPECT_EQ(captures[1], "same");
}

TEST_P(Globals, WhatABodyChangedOrFreedIsRestored) {
  EXPECT_THAT(Processes::results("spoiled", GetParam(), GetParam() + std::string(" MAY_WRITE=1")),
              ElementsAre("0 3 1 2 2 0", "0 3 1 2 2 0", "1 3 1 2 2 0"));
}

TEST_P(Globals, ALocalStaticThatMainInitialisedHasMainsValue) {
  EXPECT_THAT(results("local_static"), ElementsAre("6", "8"));
}

TEST_P(Globals, APointerToTheCallersStackFaultsOnlyWhenUsed) {
  EXPECT_THAT(results("stack"), ElementsAre("unused", kRefused));
}

TEST_P(Globals, AVectorTooLargeToCopyFaults) {
  EXPECT_THAT(results("huge_vector"), ElementsAre(kRefused));
}

TEST_P(Globals, AnArrayTooLargeToSendFaultsOnlyWhenUsed) {
  EXPECT_THAT(results("large"), ElementsAre("1.5", "unused", "0", "caller's memory"));
}

TEST_P(Globals, OfTheProgramsLibrariesTravel) {
  EXPECT_THAT(Processes::results("library", GetParam() + std::string(" VALUE=3"), GetParam()),
              ElementsAre("1 2 0 3 1 1", "7 20 4 3 9 16", "7 20 4 3 9 16"));
}

TEST_P(Globals, WhatAnInitialiserGotFromTheCLibraryFaults) {
  if (!kHasOwnHeap) GTEST_SKIP() << "the sanitizer's heap can't be kept clear";
  EXPECT_THAT(results("untracked"), ElementsAre(kRefused));
}

TEST_P(Globals, SmallInitialisersGiveTheCallersValues) {
  const std::string value = GetParam() + std::string(" VALUE=");
  EXPECT_THAT(Processes::results("environment", value + "3", value + "50"), ElementsAre("3 3"));
  EXPECT_THAT(Processes::results("environment", value + "0", value + "50"), ElementsAre("0 0"));
}

TEST_F(Processes, ALargeTablesPointersToUntrackedMemoryFault) {
  if (!kHasOwnHeap) GTEST_SKIP() << "the sanitizer's heap can't be kept clear";
  EXPECT_THAT(results("table_of_pointers", "POINTERS=5000", "POINTERS=5000"),
              ElementsAre(kRefused));
}

TEST_F(Processes, ALibraryThatHasStartedThreadsFaultsOnlyWhenCalled) {
  EXPECT_THAT(results("in_place", "POOL=1", "POOL=1"), ElementsAre("20 9 A 11"));
  EXPECT_THAT(results("library", "POOL=1", "POOL=1"), ElementsAre(kRefused));
}

TEST_F(Processes, AnotherBuildOfALibraryIsRefused) {
  EXPECT_THAT(results("scalars", "", "LD_LIBRARY_PATH='" REBUILT "'"),
              ::testing::Each(HasSubstr("another build")));
}

TEST_F(Processes, OnlyTheChangedPartOfALargeTableTravels) {
  EXPECT_THAT(results("table", kLargeTable, kLargeTable), ElementsAre("5 6"));
  EXPECT_LT(std::stoi(captures[0]), 4000);
}

TEST_F(Processes, AChangedTableOfAnotherSizeIsRefused) {
  EXPECT_THAT(results("table", kLargeTable, "TABLE=20"), ElementsAre(HasSubstr("other values")));
}

TEST_F(Processes, ALargeTableThatDiffersIsRefusedAndThenSentWithoutTheHugeOne) {
  const std::string sizes = kLargeTable + std::string(" HUGE=5000000");
  EXPECT_THAT(results("filled", sizes + " FILL=3", sizes),
              ElementsAre(HasSubstr("other values"), "3 8", "3 8"));
  EXPECT_LT(std::stoi(captures[1]), 1'000'000);
}

TEST_F(Processes, ATruncatedCaptureIsRefusedAndTheNextIsApplied) {
  run("", "caller", "local_static");
  std::filesystem::resize_file(folder() + "/0", 40);
  EXPECT_THAT(run("", "worker", "local_static"), ElementsAre(HasSubstr("malformed"), "8"));
}

}  // namespace
