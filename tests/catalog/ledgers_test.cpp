// The ledgers of jobs, as the catalog keeps them.
#include "catalog/state_fixture.hpp"

namespace tarn::catalog {
namespace {

// As release 0.6.0's log is replayed.
class JobLedgersOfFormat7 : public CatalogState {
 protected:
  using Kind = ChangeJob::Kind;

  JobLedgersOfFormat7() {
    for (const char* user : {"ann", "bob"}) edit(ChangeUser{.user = user}, "");
  }

  void upgrade() {
    state.apply(entry::Begin{.rules = {.are_ledgers_strict = true}});
    program = 8;
  }
  Outcome edit(Edit edit, const std::string& user = "ann") {
    const entry::Apply entry{{call(++edits), 0, std::move(edit), {program}}, user};
    return state.apply(*decode_entry(encode_entry(entry)));
  }
  void start_another_program() { program += 8; }
  std::uint64_t begin(const std::string& step) const {
    return state.directory().ledgers().token_of("ann", step);
  }
  Code save_idle(const std::string& step, ArrayId read) {
    return edit(SaveStep{{step, begin(step), {}, true, {}, {{read}}}}).status.code;
  }
  void accept_own(const std::string& job) {
    ASSERT_TRUE(
        edit(ChangeJob{Kind::kAccept, job, false, 0, {.only_own_changes = true}}).status.ok());
  }
  void lose_the_catalog(const std::string& name) {
    state.apply(entry::Suspect{{blocks::Loss::of_rollback(1)}});
    const ArrayInfo doubted = *state.directory().open(name, "ann");
    ASSERT_TRUE(edit(Accept{name, doubted.id, doubted.doubt.mark}).status.ok());
  }
  ArrayId restore(const std::string& name, RestoredJobs jobs = {}) {
    const std::string pending = ".pending/0123456789abcdef01234567";
    const ArrayId array = edit(create(pending), "").array;
    EXPECT_TRUE(
        edit(Reinstate{{{pending, name, "ann"}}, {}, {{}, std::move(jobs)}}, "").status.ok());
    return array;
  }

  ArrayId make(const std::string& name, const std::string& user = "ann") {
    return edit(create(name), user).array;
  }
  Code save(const std::string& step, ArrayId array, const std::string& user = "ann") {
    return edit(SaveStep{{step, state.directory().ledgers().token_of(user, step), {{array, ""}}}},
                user)
        .status.code;
  }
  Code change(ChangeJob::Kind kind, const std::string& job, const std::string& user = "ann") {
    return edit(ChangeJob{kind, job}, user).status.code;
  }
  // As Python saves.
  Code replace(const std::string& step, bool has_read) {
    const std::string pending = ".pending/0123456789abcdef01234567";
    const ArrayId old = state.directory().open("a", "ann")->id;
    make(pending);
    Publish publish{{{pending, "a"}}, {{{old, 1}}}, {}, {step, begin(step)}};
    if (has_read) publish.step.continued = {old};
    const Code code = edit(publish).status.code;
    edit(Remove{pending});
    return code;
  }

  std::uint64_t program = 0;
};

class JobLedgers : public JobLedgersOfFormat7 {
 protected:
  JobLedgers() { upgrade(); }
};

TEST_F(JobLedgersOfFormat7, AScratchArrayThatItsJobRemovedBeforeTheUpgradeMayBeRemade) {
  const ArrayId total = make("total");
  ASSERT_TRUE(edit(SaveStep{{"run/1", 0, {{total, ""}, {make("scratch"), ""}}}}).status.ok());
  edit(Remove{"scratch"});
  upgrade();
  make("scratch");
  accept_own("run");
  EXPECT_EQ(save("run/1", total), Code::kInvalid);
  edit(ChangeJob{Kind::kAccept, "run", false, 0, {{}, true, {{"scratch", false}}}});
  EXPECT_EQ(save("run/1", total), Code::kExists);
}

TEST_F(JobLedgersOfFormat7, StepsWhoseResultsWereSwappedAreNotTakenForIdle) {
  make("plot");
  make("u");
  for (const char* step : {"run/1", "run/2", "run/3"}) {
    const std::string pending = ".pending/0123456789abcdef01234567";
    make(pending);
    ASSERT_TRUE(edit(Publish{{{pending, "next"}}, {}, {}, {step}}).status.ok());
    change(Kind::kRelease, "u");
    edit(Remove{"u"});
    edit(Rename{"next", "u"});
    change(Kind::kAccept, "run");
  }
  const ArrayId u = state.directory().open("u", "ann")->id;
  ASSERT_EQ(save_idle("run/check", u), Code::kOk);
  upgrade();
  edit(Remove{"plot"});
  make("plot");
  EXPECT_EQ(save("run/1", u), Code::kExists);
  EXPECT_EQ(save("run/check", u), Code::kInvalid);
}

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
  lose_the_catalog("a");
  EXPECT_EQ(save("job/0", a), Code::kInvalid);
  EXPECT_EQ(change(ChangeJob::Kind::kSettle, "job/0"), Code::kInvalid);
  EXPECT_EQ(change(ChangeJob::Kind::kResume, "a"), Code::kOk);
  EXPECT_EQ(save("job/0", a), Code::kOk);
}

TEST_F(JobLedgers, AUserWhoFillsThemIsRefusedUntilAJobIsForgotten) {
  const ArrayId a = make("a");
  const std::string job(1000, 'j');
  Ledgers ledgers;
  const Ledgers::Present present{[=](const auto&...) { return Ledgers::Holder{a}; },
                                 [](ArrayId) { return true; }};
  NamedStep step;
  for (int k = 0; ledgers.check("ann", step = {job + std::to_string(k)}, {}, present).ok(); ++k)
    ledgers.save("ann", step, {});
  EXPECT_EQ(ledgers.check("ann", step, {}, present).code, Code::kLimit);
  EXPECT_TRUE(ledgers.check("bob", step, {}, present).ok());
  ASSERT_TRUE(ledgers.forget({"ann", job + "1"}, true, present).ok());
  EXPECT_TRUE(ledgers.check("ann", step, {}, present).ok());
}

TEST_F(JobLedgers, SurviveBeingCutIntoParts) {
  for (int day = 0; day < 50; ++day)
    ASSERT_EQ(save(fmt::format("job{}/{}", day % 3, day), make(std::to_string(day))), Code::kOk);
  for (int day = 0; day < 9; ++day)
    ASSERT_EQ(save_idle(fmt::format("job0/idle{}", day), make(fmt::format("in{}", day))),
              Code::kOk);
  ASSERT_EQ(change(Kind::kForget, "job1"), Code::kOk);
  JobRecords all = state.directory().ledgers().records("");
  for (auto& [key, ledger] : all.jobs) ledger.later.runner = {};  // It stays behind.
  const std::vector<JobRecords> parts = all.in_parts(64);
  EXPECT_GT(parts.size(), 10U);
  JobRecords joined;
  for (const JobRecords& part : parts) joined.add(part);
  EXPECT_EQ(wire::encode_flat(joined), wire::encode_flat(all));
}

// The groups have applied those steps, so a replay that refused one would have it saved again.
TEST_F(JobLedgersOfFormat7, AReplayHasTheOutcomesThatTheStepsHad) {
  const ArrayId a = make("a");
  ASSERT_EQ(save("base/0", a), Code::kOk);
  EXPECT_EQ(save(std::string(kPythonsPrefix) + "base/0", a), Code::kOk);
  lose_the_catalog("a");
  ASSERT_EQ(change(Kind::kAccept, "base"), Code::kOk);
  EXPECT_EQ(save("fix/0", a), Code::kOk);
  const std::uint64_t begun = begin("fix/1");
  ASSERT_EQ(change(Kind::kForget, "fix"), Code::kOk);
  EXPECT_TRUE(edit(SaveStep{{"fix/1", begun, {{a, "a"}}}}).status.ok());
  upgrade();
  EXPECT_EQ(save("fix/1", a), Code::kExists);
  EXPECT_EQ(save("fix/2", a), Code::kOk);
}

TEST_F(JobLedgers, AnIdleStepIsSkippedOnlyBesideWhatItRead) {
  const ArrayId a = make("a");
  ASSERT_EQ(save_idle("job/reads-a", a), Code::kOk);
  ASSERT_EQ(save_idle("job/reads-rain", make("rain")), Code::kOk);
  ASSERT_EQ(replace("job/0", true), Code::kOk);
  edit(Remove{"rain"});
  EXPECT_EQ(save("job/reads-rain", {}), Code::kExists);
  const ArrayId rain = make("rain");
  ASSERT_EQ(save("job/1", rain), Code::kOk);
  EXPECT_EQ(save("job/reads-a", {}), Code::kExists);
  EXPECT_EQ(save("job/reads-rain", {}), Code::kInvalid);
  EXPECT_EQ(change(Kind::kForget, "job/1"), Code::kNotFound);
  EXPECT_EQ(change(Kind::kForget, "job/reads-rain"), Code::kOk);
  EXPECT_EQ(save("job/reads-rain", rain), Code::kOk);
  EXPECT_EQ(save("job/0", {}), Code::kExists);
}

TEST_F(JobLedgers, AProgramAcceptsOnlyItsOwnChanges) {
  ASSERT_EQ(save("job/0", make("total")), Code::kOk);
  ASSERT_EQ(save("job/1", make("scratch")), Code::kOk);
  edit(Remove{"scratch"});
  make("scratch");
  accept_own("job");
  EXPECT_EQ(save("job/1", {}), Code::kExists);
  for (const Edit& by_another : {Edit{Remove{"total"}}, Edit{Rename{"total", "aside"}}}) {
    start_another_program();
    edit(by_another);
    start_another_program();
    make("total");
    accept_own("job");
    EXPECT_EQ(save("job/0", {}), Code::kInvalid);
    EXPECT_EQ(change(Kind::kSettle, "job/0"), Code::kInvalid);
    ASSERT_EQ(change(Kind::kAccept, "job"), Code::kOk);
    EXPECT_EQ(save("job/0", {}), Code::kExists);
  }
  lose_the_catalog("total");
  accept_own("job");
  EXPECT_EQ(save("job/0", {}), Code::kInvalid);
}

TEST_F(JobLedgers, AcceptingANewDraftKeepsTheRenamedResults) {
  for (const std::string day : {"0", "1", "2"}) {
    start_another_program();
    const ArrayId draft = make("draft");
    if (day != "0") accept_own("job");
    ASSERT_EQ(save("job/" + day, draft), Code::kOk);
    edit(Rename{"draft", "day" + day});
  }
  edit(Remove{"day0"});
  EXPECT_EQ(save("job/0", {}), Code::kInvalid);
}

TEST_F(JobLedgers, AStrangersArrayConcernsAJobOnlyAsASuccessorThatItCanSee) {
  for (int day = 0; day < 20; ++day)
    ASSERT_EQ(save(fmt::format("job/{}", day), make(std::to_string(day))), Code::kOk);
  change(Kind::kRelease, "1");
  edit(Remove{"1"});
  start_another_program();
  edit(Rename{"2", "aside"});
  for (const char* name : {"1", "2"}) make(name, "bob");
  edit(Share{"1", "ann", Right::write}, "bob");
  EXPECT_EQ(save("job/2", {}), Code::kExists);
  edit(Share{"2", "ann", Right::read}, "bob");
  EXPECT_EQ(save("job/2", {}), Code::kInvalid);
}

TEST_F(JobLedgers, AcceptingAJobLetsOnlyThatOneWriteItsArraysAndNobodyTheirCopies) {
  const ArrayId a = make("a");
  ASSERT_EQ(save("base/0", a), Code::kOk);
  lose_the_catalog("a");
  ASSERT_EQ(change(Kind::kAccept, "base"), Code::kOk);
  ASSERT_TRUE(edit(StartCopy{"a", "b", {}, 1}).status.ok());
  ASSERT_TRUE(edit(EndCopy{1, true}).status.ok());
  EXPECT_EQ(save("fix/0", state.directory().open("b", "ann")->id), Code::kInvalid);
  EXPECT_EQ(save("base/1", a), Code::kOk);
  for (const char* step : {"base/2", "base/3"}) EXPECT_EQ(replace(step, true), Code::kOk);
  EXPECT_EQ(replace("fix/0", true), Code::kInvalid);
}

TEST_F(JobLedgers, AStepIsNotSavedInOneArrayByBothLanguages) {
  const std::string python = std::string(kPythonsPrefix) + "job/0";
  make("a");
  ASSERT_EQ(replace(python, true), Code::kOk);
  EXPECT_EQ(save("job/0", state.directory().open("a", "ann")->id), Code::kInvalid);
  EXPECT_EQ(save("job/0", make("b")), Code::kOk);
}

TEST_F(JobLedgers, ATryIsRuledOutByItsOwnNameOrJobAndNotByThousandsOfOthers) {
  const ArrayId a = make("a");
  const auto settle_others = [&](std::size_t count) {
    for (std::size_t k = 0; k < count; ++k) change(Kind::kSettle, fmt::format("other{}", edits));
  };
  const auto finish = [&](const char* step, std::uint64_t begun) {
    return edit(SaveStep{{step, begun, {{a, "a"}}}}).status.code;
  };
  settle_others(Rulings::kMostKept - 5);
  const std::uint64_t begun = begin("job/0");
  ASSERT_EQ(change(Kind::kSettle, "job/1"), Code::kOk);
  settle_others(10);
  EXPECT_EQ(finish("job/0", begun), Code::kOk);
  EXPECT_EQ(finish("job/1", begun), Code::kRuledOut);
  ASSERT_EQ(change(Kind::kForget, "job"), Code::kOk);
  EXPECT_EQ(finish("job/2", begun), Code::kRuledOut);
  EXPECT_EQ(finish("job2/2", begun), Code::kOk);
  settle_others(Rulings::kMostKept);
  EXPECT_EQ(finish("job/1", begun), Code::kRuledOut);
}

TEST_F(JobLedgers, AJobThatWentBackTakesNoStepOnWhatHoldsItsLaterOnes) {
  const ArrayId old = make("a");
  ASSERT_EQ(save("job/0", old), Code::kOk);
  ASSERT_EQ(save("job/1", make("later")), Code::kOk);
  const std::uint64_t begun = begin("job/2");
  edit(Rename{"a", "spoilt"});
  edit(Rename{"later", "spoilt-later"});
  const ArrayId a = restore("a", {.taken_back = {{{{"ann", "job"}, {}}}}});
  EXPECT_EQ(edit(SaveStep{{"job/2", begun, {{make("b"), "b"}}}}).status.code, Code::kRuledOut);
  EXPECT_EQ(save("job/0", old), Code::kInvalid);
  make("later", "bob");
  edit(Remove{"later"}, "bob");
  edit(Rename{"spoilt-later", "later"});
  EXPECT_EQ(save("job/0", a), Code::kInvalid);
  edit(Remove{"later"});
  make("later");
  EXPECT_EQ(save("job/0", a), Code::kOk);
}

TEST_F(JobLedgers, AFirstStepKeepsTheNameThatItsProgramOpened) {
  const ArrayId a = make("a");
  start_another_program();
  edit(Rename{"a", "aside"});
  start_another_program();
  ASSERT_TRUE(edit(SaveStep{{"job/0", 0, {{a, "a"}}}}).status.ok());
  restore("a");
  EXPECT_EQ(save("job/0", {}), Code::kInvalid);
  EXPECT_EQ(edit(SaveStep{{"other/0", 0, {{a, "a"}}}}).status.code, Code::kInvalid);
}

TEST_F(JobLedgers, OnlyTheOperatorNamesAnothersJob) {
  ASSERT_EQ(save("job/0", make("a")), Code::kOk);
  const ChangeJob forget{Kind::kForget, "job", false, 0, {"ann"}};
  EXPECT_EQ(edit(forget, "bob").status.code, Code::kDenied);
  EXPECT_EQ(edit(forget, "").status.code, Code::kOk);
  EXPECT_THAT(state.directory().ledgers().records("").later.forgetters,
              testing::ElementsAre("ann"));
}

}  // namespace
}  // namespace tarn::catalog
