// What users are told about a call whose outcome is unknown.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/client/client.hpp"

namespace tarn::store {
namespace {

using ::testing::HasSubstr;

TEST(OutcomeUnknown, NeverSaysThatNothingWasWritten) {
  const Status unknown = outcome_unknown("day 1", "node 2 cannot sync. Nothing was written; retry");
  EXPECT_THAT(unknown.message, HasSubstr("node 2 cannot sync. It may still take effect"));
  EXPECT_THAT(unknown.message, ::testing::Not(HasSubstr("Nothing")));
  EXPECT_EQ(call_in(unknown), "day 1");
}

}  // namespace
}  // namespace tarn::store
