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

TEST(Output, PastTheLimitIsCounted) {
  CaptureStdout();
  CaptureStderr();
  forall(spread(20'000, 500), [](Index i) { std::printf("%015ld\n", i); });
  EXPECT_EQ(GetCapturedStdout().size(), 65'536);
  EXPECT_THAT(GetCapturedStderr(), HasSubstr("printed 254464 more bytes"));
}

}  // namespace
}  // namespace tarn::scenario
