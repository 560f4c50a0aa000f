#include <gtest/gtest.h>

#include "caller/loops/program.hpp"

namespace tarn::loops {
namespace {

TEST(Patience, NeverShrinksHoweverManyAlarmsThereAre) {
  Duration patience = std::chrono::seconds(4);
  EXPECT_GT(more_patient(patience), patience);
  for (int alarm = 0; alarm < 100; ++alarm) {
    ASSERT_GE(more_patient(patience), patience);
    patience = more_patient(patience);
  }
}

}  // namespace
}  // namespace tarn::loops
