// The ledgers of jobs, as the catalog keeps them.
#include "catalog/state_fixture.hpp"

namespace tarn::catalog {
namespace {

class JobLedgers : public CatalogState {
 protected:
  JobLedgers() {
    for (const char* user : {"ann", "bob"}) edit(ChangeUser{.user = user}, "");
  }

  ArrayId make(const std::string& name) { return edit(create(name)).array; }
  Code save(const std::string& step, ArrayId array, const std::string& user = "ann") {
    return edit(SaveStep{{.name = step, .arrays = {{array, ""}}}}, user).status.code;
  }
  Code change(ChangeJob::Kind kind, const std::string& job, const std::string& user = "ann") {
    return edit(ChangeJob{kind, job}, user).status.code;
  }
  // As Python saves.
  Code replace(const std::string& step, bool has_read) {
    const std::string pending = ".pending/0123456789abcdef01234567";
    const ArrayId old = state.directory().open("a", "ann")->id;
    make(pending);
    Publish publish{{{pending, "a"}}, {{{old, 1}}}, {}, {step}};
    if (has_read) publish.step.continued = {old};
    const Code code = edit(publish).status.code;
    edit(Remove{pending});
    return code;
  }
};

// The question before it prepared may have had another answer.
TEST_F(JobLedgers, TheDecisionChecksAgain) {
  const ArrayId a = make("a");
  const ArrayId b = make("b");
  ASSERT_EQ(save("job/0", a), Code::kOk);
  ASSERT_FALSE(state.directory().ask({"job/1"}, "ann")->is_saved);
  edit(Rename{"a", "aside"});
  make("a");
  EXPECT_EQ(save("job/1", b), Code::kInvalid);
  EXPECT_EQ(change(ChangeJob::Kind::kAccept, "job"), Code::kOk);
  EXPECT_EQ(save("job/1", b), Code::kOk);
  EXPECT_EQ(save("job/0", a), Code::kExists);
}

TEST_F(JobLedgers, ALargeJobSeesEachChangeSinceItsLastCheck) {
  for (int day = 0; day < 40; ++day)
    ASSERT_EQ(save(fmt::format("job/{}", day), make(std::to_string(day))), Code::kOk);
  for (const int others : {0, 5000}) {
    edit(Rename{"7", "aside"});
    EXPECT_EQ(save("job/0", {}), Code::kExists);
    make("7");
    for (int k = 0; k < others; ++k) make(fmt::format("other{}", k));
    EXPECT_EQ(save("job/0", {}), Code::kInvalid);
    EXPECT_EQ(save("job/0", {}), Code::kInvalid);
    edit(Remove{"7"});
    edit(Rename{"aside", "7"});
  }
  for (int day = 39; day >= 0; --day) {
    EXPECT_EQ(save("job/0", {}), Code::kExists);
    if (day % 2 == 0) change(ChangeJob::Kind::kRelease, std::to_string(day));
    edit(Remove{std::to_string(day)});
    EXPECT_EQ(save(fmt::format("job/{}", day), {}),
              day % 2 == 0 && day > 0 ? Code::kExists : Code::kInvalid);
  }
  EXPECT_EQ(save("job/0", {}), Code::kInvalid);
  EXPECT_EQ(save("job/40", make("another")), Code::kInvalid);
}

TEST_F(JobLedgers, AStepIsSkippedOnlyWhileWhatItWroteIsThereOrReleased) {
  ASSERT_EQ(save("job/log", make("log")), Code::kOk);
  for (const std::string day : {"0", "1", "2"}) {
    ASSERT_EQ(save("job/" + day, make("next" + day)), Code::kOk);
    edit(Rename{"next" + day, "day" + day});
  }
  EXPECT_EQ(change(ChangeJob::Kind::kRelease, "day0", "bob"), Code::kDenied);
  EXPECT_EQ(change(ChangeJob::Kind::kRelease, "day1"), Code::kOk);
  for (const char* name : {"day0", "day1"}) edit(Remove{name});
  state = *State::load(flatten(state.save()));
  EXPECT_EQ(save("job/0", {}), Code::kInvalid);
  for (const char* step : {"job/log", "job/1", "job/2"}) EXPECT_EQ(save(step, {}), Code::kExists);
  ASSERT_EQ(save("job/3", make("day3")), Code::kOk);
  EXPECT_EQ(save("job/0", {}), Code::kInvalid);
  EXPECT_EQ(change(ChangeJob::Kind::kAccept, "job"), Code::kOk);
  EXPECT_EQ(save("job/0", {}), Code::kExists);
  edit(Remove{"day2"});
  EXPECT_EQ(save("job/2", {}), Code::kInvalid);
}

TEST_F(JobLedgers, AReplacementStandsForTheStepsBeforeIt) {
  ASSERT_EQ(save("job/log", make("log")), Code::kOk);
  ASSERT_EQ(save("job/0", make("a")), Code::kOk);
  ASSERT_EQ(replace("job/1", true), Code::kOk);
  edit(Rename{"a", "aside"});
  edit(Rename{"aside", "a"});
  ASSERT_EQ(replace("job/2", true), Code::kOk);
  EXPECT_EQ(save("job/0", {}), Code::kExists);
  edit(Remove{"a"});
  EXPECT_EQ(save("job/0", {}), Code::kInvalid);
}

TEST_F(JobLedgers, OnlyLoneStepsThatReadAnArrayPassItOn) {
  const ArrayId a = make("a");
  ASSERT_EQ(save("job/0", a), Code::kOk);
  for (const char* step : {"day-0", "day-1", "day-2"}) ASSERT_EQ(replace(step, true), Code::kOk);
  state = *State::load(flatten(state.save()));
  EXPECT_EQ(replace("day-0", true), Code::kExists);
  EXPECT_EQ(replace("job/0", true), Code::kInvalid);
  ASSERT_EQ(replace("reset", false), Code::kOk);
  EXPECT_EQ(replace("day-2", true), Code::kInvalid);
}

TEST_F(JobLedgers, ANewerResultMayTakeAnOldersNameButNotTheReverse) {
  for (const std::string day : {"0", "1"}) {
    ASSERT_EQ(save("job/" + day, make("next" + day)), Code::kOk);
    edit(Rename{"state", "old"});
    edit(Rename{"next" + day, "state"});
  }
  EXPECT_EQ(save("job/1", {}), Code::kExists);
  edit(Remove{"state"});
  edit(Rename{"old", "state"});
  EXPECT_EQ(save("job/1", {}), Code::kInvalid);
}

TEST_F(JobLedgers, AreEachUsersOwn) {
  const ArrayId a = make("a");
  ASSERT_EQ(save("job/0", a), Code::kOk);
  EXPECT_EQ(change(ChangeJob::Kind::kForget, "job", "bob"), Code::kNotFound);
  EXPECT_EQ(change(ChangeJob::Kind::kResume, "a", "bob"), Code::kDenied);
  EXPECT_EQ(save("job/0", a, "bob"), Code::kOk);
  const Jobs bobs = state.directory().ledgers().records("bob").jobs;
  ASSERT_EQ(bobs.size(), 1U);
  EXPECT_TRUE(bobs.begin()->second.arrays.empty());  // He may not know its name.
}

TEST_F(JobLedgers, AJobThatTheCatalogHasLostCannotStartAgainOnItsArrays) {
  const ArrayId a = make("a");
  state.apply(entry::Suspect{{blocks::Loss::of_rollback(1)}});
  const ArrayInfo doubted = *state.directory().open("a", "ann");
  ASSERT_TRUE(edit(Accept{"a", a, doubted.doubt.mark}).status.ok());
  EXPECT_EQ(save("job/0", a), Code::kInvalid);
  EXPECT_EQ(change(ChangeJob::Kind::kSettle, "job/0"), Code::kInvalid);
  EXPECT_EQ(change(ChangeJob::Kind::kResume, "a"), Code::kOk);
  EXPECT_EQ(save("job/0", a), Code::kOk);
}

TEST_F(JobLedgers, AUserWhoFillsThemIsRefusedUntilAJobIsForgotten) {
  const ArrayId a = make("a");
  const std::string job(1000, 'j');
  Ledgers ledgers;
  const Ledgers::Present present{[=](const std::string&) { return a; },
                                 [](ArrayId) { return true; }};
  NamedStep step;
  for (int k = 0; ledgers.check("ann", step = {job + std::to_string(k)}, {}, present).ok(); ++k)
    ledgers.save("ann", step, {});
  EXPECT_EQ(ledgers.check("ann", step, {}, present).code, Code::kLimit);
  EXPECT_TRUE(ledgers.check("bob", step, {}, present).ok());
  ASSERT_TRUE(ledgers.forget({"ann", job + "1"}, true).ok());
  EXPECT_TRUE(ledgers.check("ann", step, {}, present).ok());
}

TEST_F(JobLedgers, SurviveBeingCutIntoParts) {
  for (int day = 0; day < 50; ++day)
    ASSERT_EQ(save(fmt::format("job{}/{}", day % 3, day), make(std::to_string(day))), Code::kOk);
  const JobRecords all = state.directory().ledgers().records("");
  const std::vector<JobRecords> parts = all.in_parts(64);
  EXPECT_GT(parts.size(), 10U);
  JobRecords joined;
  for (const JobRecords& part : parts) joined.add(part);
  EXPECT_EQ(wire::encode_flat(joined), wire::encode_flat(all));
}

}  // namespace
}  // namespace tarn::catalog
