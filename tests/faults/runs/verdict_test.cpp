// The checker can fail. tests/history_checker shows the same for its search for a serial order.
#include "faults/record/verdict.hpp"

#include <gmock/gmock.h>

namespace tarn::faults {
namespace {

using history::Outcome;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// An increment from instant 10 to 20, and an audit that found `found`.
Record record_of(Outcome outcome, history::Value found) {
  return {.attempts = {{1, {"add", 10, 20, outcome, {history::add(0, 5)}}},
                       {2, {"audit", 90, 95, Outcome::kDone, {history::read(0, found)}}}},
          .audited = Audited{99}};
}

auto says(const char* text) { return ElementsAre(HasSubstr(text)); }

TEST(Verdict, AnAcknowledgedWriteMustCountOnce) {
  EXPECT_THAT(find_violations(record_of(Outcome::kDone, 5)), IsEmpty());
  EXPECT_THAT(find_violations(record_of(Outcome::kDone, 0)), says("no serial order"));
  EXPECT_THAT(find_violations(record_of(Outcome::kDone, 10)), says("no serial order"));
}

TEST(Verdict, ARecordNeedsAnAudit) { EXPECT_THAT(find_violations({}), says("audit")); }

TEST(Verdict, NothingExcusesAWrongAnswer) {
  Record record = record_of(Outcome::kDone, 5);
  record.attempts[0].wrong = "a model differs from its mirror";
  record.outages = {{5, 30}};
  EXPECT_THAT(find_violations(record), says("differs from its mirror"));
}

TEST(Verdict, OnlyAnOutageExcusesAnError) {
  Record record = record_of(Outcome::kFailed, 0);
  record.attempts[0].error = "group 1 needs 2 of its replicas";
  record.outages = {{21, 30}};
  EXPECT_THAT(find_violations(record), says("an error while every group had a majority"));
  record.outages = {{15, 30}};
  EXPECT_THAT(find_violations(record), IsEmpty());
}

TEST(Verdict, AnOutageExcusesOnlyItsOwnKindOfErrorAndNotForLong) {
  Record record = record_of(Outcome::kFailed, 0);
  Attempt& attempt = record.attempts[0];
  record.outages = {{15, 30}};
  for (const char* error : {"its workers keep ending", "the disks of nodes 0 and 1 are full"}) {
    attempt.error = error;
    EXPECT_THAT(find_violations(record), says("an error while"));
  }
  record.outages[0].disks_full = true;
  EXPECT_THAT(find_violations(record), IsEmpty());
  attempt.operation.ended = 4'000'000'000;
  EXPECT_THAT(find_violations(record), says("an error while"));
}

TEST(Verdict, ARefusalForRoomIsExcusedOnlyWhileAllDisksAreFull) {
  for (const char* error : {"the disk is full", "No space left on device", "File too large"}) {
    Record record = record_of(Outcome::kFailed, 0);
    record.attempts[0].error = error;
    for (const Outage other : {Outage{15, 30}, Outage{.from = 21, .to = 30, .disks_full = true}}) {
      record.outages = {other};
      EXPECT_THAT(find_violations(record), says("an error while"));
    }
    record.outages = {{.from = 15, .to = 30, .disks_full = true}};
    EXPECT_THAT(find_violations(record), IsEmpty());
    record.attempts[0].error = "its workers keep ending";
    EXPECT_THAT(find_violations(record), says("an error while"));
  }
}

TEST(Verdict, OnlyASilentCallerMayLoseItsLocksAndNeverWithAConflict) {
  constexpr Instant kSecond = 1'000'000'000;
  Record record = record_of(Outcome::kFailed, 0);
  Attempt& attempt = record.attempts[0];
  attempt.caller = 7;
  attempt.operation.label = "exclusive step";
  attempt.error = "it lost its locks";
  for (const Silence other :
       {Silence{8, 15, 4 * kSecond}, Silence{7, 15, kSecond}, Silence{7, 21, 4 * kSecond}}) {
    record.silences = {other};
    EXPECT_THAT(find_violations(record), says("an error while"));
  }
  record.silences = {{7, 15, 4 * kSecond}};
  EXPECT_THAT(find_violations(record), IsEmpty());
  attempt.conflict = true;
  EXPECT_THAT(find_violations(record), says("an error while"));
  attempt.conflict = false;
  attempt.error = "no majority";
  EXPECT_THAT(find_violations(record), says("an error while"));
}

TEST(Verdict, NothingIsAnsweredInATotalOutage) {
  Record record = record_of(Outcome::kDone, 5);
  record.outages = {{5, 30, true}};
  EXPECT_THAT(find_violations(record), says("an answer while no group had a majority"));
}

TEST(Verdict, AnUnknownOutcomeMustBeSettledTruly) {
  Record record = record_of(Outcome::kUnknown, 5);
  record.attempts[0].call = "call";
  EXPECT_THAT(find_violations(record), says("never settled"));
  record.settled = {{"call", {30, false}}};
  EXPECT_THAT(find_violations(record), says("no serial order"));
  record.settled = {{"call", {30, true}}};
  EXPECT_THAT(find_violations(record), IsEmpty());
}

TEST(Verdict, ADeadCallersWritesComeWithTheirReceiptOrNotAtAll) {
  Record record = record_of(Outcome::kUnknown, 5);
  record.attempts[0].operation.ended = 0;
  record.attempts[0].has_receipt = true;
  EXPECT_THAT(find_violations(record), says("no serial order"));
  record.sightings = {{1, 40}};
  EXPECT_THAT(find_violations(record), IsEmpty());
}

}  // namespace
}  // namespace tarn::faults
