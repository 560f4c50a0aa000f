// What bodies print reaches their caller.
#include <cstdio>
#include <iostream>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using ::testing::internal::CaptureStderr;
using ::testing::internal::CaptureStdout;
using ::testing::internal::GetCapturedStderr;
using ::testing::internal::GetCapturedStdout;

TEST(Output, OfEveryWorkerComesBeforeTheLoopReturns) {
  CaptureStdout();
  CaptureStderr();
  forall(spread(200), [](Index i) {
    std::printf("<%ld>", i);
    if (i == 150) std::fputs("odd cell\n", stderr);
    if (i == 199) std::cout << "last";
  });
  const std::string printed = GetCapturedStdout();
  EXPECT_EQ(GetCapturedStderr(), "odd cell\n");
  EXPECT_EQ(std::ranges::count(printed, '<'), 200);
  for (int i = 0; i < 200; ++i) EXPECT_THAT(printed, HasSubstr("<" + std::to_string(i) + ">"));
  EXPECT_THAT(printed, HasSubstr("last"));
}

// Only one worker has iterations, so the others have answered before any call reaches them.
TEST(Output, OfShippedCallsComesToo) {
  const auto a = fresh<double>("a", spread(320));
  CaptureStdout();
  forall(Domain{1}, [=](Index) {
    for (Index i = 0; i < 320; i += 16) {
      on(a(i), [=] {
        std::printf("(%ld", i);
        on(a(319 - i), [=] { std::printf(" %ld", 319 - i); });
        std::printf(")");
      });
    }
  });
  std::string expected;
  for (Index i = 0; i < 320; i += 16)
    expected += "(" + std::to_string(i) + " " + std::to_string(319 - i) + ")";
  const std::string printed = GetCapturedStdout();
  EXPECT_TRUE(std::ranges::is_permutation(printed, expected)) << printed;
}

TEST(Output, PastTheLimitIsCounted) {
  CaptureStdout();
  CaptureStderr();
  forall(spread(20'000, 500), [](Index i) { std::printf("%015ld\n", i); });
  EXPECT_EQ(GetCapturedStdout().size(), 65'536);
  EXPECT_THAT(GetCapturedStderr(), HasSubstr("printed 254464 more bytes"));
}

}  // namespace
}  // namespace tarn::scenario
