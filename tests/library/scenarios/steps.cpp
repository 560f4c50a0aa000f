// Steps: plain, exclusive, named and overlapped. Another thread stands for another program.
#include <future>
#include <thread>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kSize = 500;
using Line = Array<Index, 1>;

void add_to_all(const Line& a, Index amount) {
  forall(a.domain(), [=](Index i) { a(i) += amount; });
}

// Names are remembered, so each run needs its own.
std::string new_name() {
  return "step at " + std::to_string(std::chrono::system_clock::now().time_since_epoch().count());
}

TEST(Steps, SaveTheirPartsAsOneAndEachSeesTheOneBefore) {
  const Line a = fresh<Index>("a", spread(kSize));
  int runs = 0;
  step([&] {
    ++runs;
    add_to_all(a, 1);
    a(7) = a(8) + 10;
    forall(a.domain(), [=](Index i) { a(i) = a(i) + a(7); });
    EXPECT_EQ(a(7).fetch_add(1), 22);
    on(a(9), [=] { a(9) = a(7); });
    Index expected = 23;
    EXPECT_TRUE(a(9).compare_exchange(expected, 5));
    step([&] { a.put({{10}, {1}}, std::vector<Index>{a(9) * 2}); });
    from_outside([&] { EXPECT_THAT(a.get(), Each(0)); });
  });
  EXPECT_EQ(runs, 1);
  EXPECT_THAT(a.get({{6}, {6}}), ElementsAre(12, 23, 12, 5, 10, 12));
}

TEST(Steps, ThatThrowWriteNothing) {
  const Line a = fresh<Index>("a", spread(kSize));
  const auto closure = [&] {
    add_to_all(a, 1);
    a(0) = 5;
    throw std::logic_error("changed my mind");
  };
  EXPECT_THROW(step(closure), std::logic_error);
  EXPECT_THAT(a.get(), Each(0));
}

TEST(Steps, BufferASerialLoop) {
  constexpr Index kLong = 1'500'000;
  const Line a = fresh<Index>("a", Domain{kLong});
  add_to_all(a, 1);
  step([&] {
    for (Index i = 1; i < kLong; ++i) a(i) += a(i - 1);
  });
  EXPECT_EQ(reduce(a.domain(), sum, [=](Index i) { return Index{a(i) == i + 1}; }), kLong);
}

TEST(Steps, MayCreateArraysButNotRemoveThem) {
  const Line a = fresh<Index>("a", spread(kSize));
  tarn::remove("b");
  step([&] {
    add_to_all(a, 1);
    const Line b = create<Index>("b", a.domain());
    forall(b.domain(), [=](Index i) { b(i) = a(i) + 1; });
    EXPECT_THAT(error_from([] { tarn::remove("a"); }), HasSubstr("inside a step"));
  });
  EXPECT_THAT((open<Index, 1>("b").get()), Each(2));
}

TEST(Steps, ThatOnlyReadSeeOneSnapshot) {
  const Line a = fresh<Index>("a", spread(kSize));
  step([&] {
    EXPECT_EQ(Index(a(0)), 0);
    from_outside([&] { add_to_all(a, 1); });
    EXPECT_THAT(a.get(), Each(0));
  });
}

TEST(Steps, ConflictIfWhatTheyReadHasChanged) {
  const Line a = fresh<Index>("a", spread(kSize));
  const Line b = fresh<Index>("b", spread(kSize));
  const std::vector<std::function<void()>> ways_to_read{
      [&] { b(400) = a(3) + 1; },
      [&] { b(400) = a.get()[3] + 1; },
      [&] { b(400) = a(3).fetch_add(1) + 1; },
      [&] { on(b(400), [=] { b(400) = a(3) + 1; }); },
      [&] { forall(b.domain(), [=](Index i) { b(i) = on(a(3), [=] { return a(3); }) + 1; }); },
      [&] { b(400) = reduce(a.domain(), max, [=](Index i) { return a(i); }) + 1; }};
  for (const auto& read : ways_to_read) {
    const auto closure = [&] {
      read();
      from_outside([&] { a(3) += 1; });
    };
    EXPECT_THROW(step(closure), Conflict);
    EXPECT_THAT(b.get(), Each(0));
  }
}

TEST(Steps, MergeBlindWritesAndIncrements) {
  const Line a = fresh<Index>("a", spread(kSize));
  const Line b = fresh<Index>("b", spread(kSize));
  int runs = 0;
  step([&] {
    ++runs;
    add_to_all(a, 1);
    a(3) += 10;
    forall(b.domain(), [=](Index i) { i % 2 == 0 ? void(b(i) = 5) : void(); });
    from_outside([&] {
      a(3) += 100;
      b(0) = b(1) = 7;
    });
  });
  EXPECT_EQ(runs, 1);
  EXPECT_THAT(a.get({{2}, {2}}), ElementsAre(1, 111));
  EXPECT_THAT(b.get({{0}, {4}}), ElementsAre(5, 7, 5, 0));
}

TEST(Steps, MergeRepeatedFloatIncrementsAndRoundEach) {
  const auto a = fresh<double>("a", spread(kSize));
  step([&] {
    for (int round = 0; round < 4; ++round) a(0) += 1;
    for (int round = 0; round < 4; ++round) a(1) += 1;
    from_outside([&] { a.put({{0}, {2}}, std::vector{10.0, 0x1p53}); });
  });
  EXPECT_THAT(a.get({{0}, {2}}), ElementsAre(14, 0x1p53));
}

TEST(Steps, DoNotDependOnWhatTheyOverwroteBeforeReading) {
  const Line a = fresh<Index>("a", spread(kSize));
  step([&] {
    forall(a.domain(), [=](Index i) { a(i) = 1; });
    forall(a.domain(), [=](Index i) { a(i) = a(i) + a(0); });
    from_outside([&] { a(0) = 50; });
  });
  EXPECT_THAT(a.get(), Each(2));
}

TEST(Steps, ThatAreExclusiveMakeOtherWritersWait) {
  const Line a = fresh<Index>("a", spread(kSize));
  std::future<Index> other;
  step(exclusive(a), [&] {
    const Index before = a(3);
    other = std::async(std::launch::async, [&] { return a(3).fetch_add(1); });
    EXPECT_EQ(other.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
    from_outside([&] { EXPECT_THAT(a.get(), Each(0)); });
    a(3) = before + 10;
  });
  EXPECT_EQ(other.get(), 10);
  EXPECT_EQ(Index(a(3)), 11);
}

TEST(Steps, ThatAreExclusiveWaitToWriteWhatAnotherHasLocked) {
  const Line a = fresh<Index>("a", spread(kSize));
  const Line b = fresh<Index>("b", spread(kSize));
  std::jthread other;
  step(exclusive(a), [&] {
    other = std::jthread([&] {
      EXPECT_EQ(error_from([&] { step(exclusive(b), [&] { a(0) += b(0) + 1; }); }), "no error");
    });
    std::this_thread::sleep_for(std::chrono::seconds(8));
    a(0) = a(0) + 10;
  });
  other.join();
  EXPECT_EQ(Index(a(0)), 11);
}

TEST(Steps, ThatAreExclusiveNeverConflictButNameTheArrayThatTheyShouldList) {
  const Line a = fresh<Index>("a", spread(kSize));
  const Line constant = fresh<Index>("constant", spread(kSize));
  const Line shared = fresh<Index>("shared", spread(kSize));
  const auto copy = [&] {
    forall(a.domain(), [=](Index i) { a(i) += constant(i) + shared(i) + 1; });
  };
  step(exclusive(a), copy);
  const std::string error = error_from([&] {
    try {
      step(exclusive(a), [&] {
        copy();
        from_outside([&] { shared(0) = 5; });
      });
    } catch (const Conflict&) {
      ADD_FAILURE() << "it conflicted";
    }
  });
  EXPECT_THAT(error, AllOf(HasSubstr("uses \"shared\", "), HasSubstr("does not list")));
  EXPECT_THAT(a.get(), Each(1));
}

TEST(Steps, OfOneNameAreSavedOnce) {
  const Line a = fresh<Index>("a", spread(kSize));
  const std::string name = new_name();
  EXPECT_THROW(step(named(name), [] { throw std::logic_error("not yet"); }), std::logic_error);
  EXPECT_TRUE(step(named(name) | exclusive(a), [&] { add_to_all(a, 1); }));
  EXPECT_FALSE(step(named(name), [] { ADD_FAILURE() << "it ran again"; }));
  EXPECT_TRUE(settle(name));

  const std::string raced = new_name();
  EXPECT_FALSE(step(named(raced), [&] {
    add_to_all(a, 100);
    from_outside([&] { EXPECT_TRUE(step(named(raced), [&] { add_to_all(a, 1); })); });
  }));
  EXPECT_THAT(a.get(), Each(2));
}

TEST(Steps, RunAgainOnlyOnceTheirJobIsForgotten) {
  const std::string name = new_name();
  for (int run = 0; run < 3; ++run) {
    const Line a = fresh<Index>("a", spread(kSize));
    const Line one_block = fresh<Index>("one block", Domain{1});
    if (run > 0) {
      EXPECT_THAT(error_from([&] { step(named(name + "/a"), [] {}); }), HasSubstr("job forget"));
      EXPECT_TRUE(forget_job(name));
    }
    for (const bool first : {true, false}) {
      EXPECT_EQ(step(named(name + "/a"), [&] { add_to_all(a, 1); }), first);
      EXPECT_EQ(step_async(named(name + "/b"), [&] { one_block(0) += 1; }).wait(), first);
    }
    EXPECT_THAT(a.get(), Each(1));
    EXPECT_THAT(one_block.get(), Each(1));
  }
  tarn::remove("a");
  tarn::remove("one block");
  EXPECT_THAT(error_from([&] { step(named(name + "/c"), [] {}); }), HasSubstr("are gone"));
  EXPECT_TRUE(settle(name + "/a"));
}

TEST(Steps, FailIfOnlySomeOfWhatTheyWroteUnderTheirNameIsGone) {
  const std::string name = new_name();
  const Line a = fresh<Index>("a", spread(kSize));
  const auto run = [&] {
    const Line b = fresh<Index>("b", spread(kSize));
    step(named(name), [&] { a(0) += 1, b(0) += 1; });
  };
  run();
  EXPECT_THAT(error_from(run), AllOf(HasSubstr(name), HasSubstr("another array is now")));
  EXPECT_EQ(Index(a(0)), 1);
}

// Runs a step that fails once its closure has ended.
void in_failing_step(const std::function<void()>& closure) {
  const auto failing = [&] {
    closure();
    throw Error("refused");
  };
  EXPECT_EQ(error_from([&] { step(failing); }), "refused");
}

TEST(Steps, WithinAnotherWriteNothingIfTheyThrow) {
  const Line a = fresh<Index>("a", spread(kSize));
  const std::vector<std::function<void()>> ways_to_write{
      [&] { a(0) -= 30; },
      [&] { a(1) = 9; },
      [&] { a(0).fetch_add(5); },
      [&] { a.put(std::vector<Index>(kSize, 7)); },
      [&] { on(a(0), [=] { a(0) = 7; }); },
      [&] { step([&] { add_to_all(a, 3); }); },
      [&] {
        a(0) = 4;
        add_to_all(a, 3);
        EXPECT_EQ(Index(a(0)), 7);
        a(1) = 4;
      }};
  // Few of the outer step's writes are buffered, and then many.
  for (const Index buffered : {Index{2}, kSize}) {
    for (const auto& write : ways_to_write) {
      std::vector<Index> expected(kSize, 1);
      step([&] {
        a.put(expected);
        for (Index i = 0; i < buffered; ++i) a(i) += 1, expected[i] += 1;
        in_failing_step(write);
        EXPECT_EQ(Index(a(0)), 2);
        step([&] { a(2) = expected[2] = 8; });
      });
      EXPECT_EQ(a.get(), expected);
    }
  }
}

TEST(Steps, WithinAnotherDropTheirRoundedIncrementsToo) {
  const auto total = fresh<double>("total", Domain{1});
  step([&] {
    for (int k = 0; k < 3; ++k) total(0) += 0.1;
    in_failing_step([&] { total(0) += 5.0; });
    in_failing_step([&] { EXPECT_EQ(total.get().front(), 0.1 + 0.1 + 0.1); });
  });
  EXPECT_EQ(total.get().front(), 0.1 + 0.1 + 0.1);
}

TEST(Steps, AreNotSkippedIfAnotherArrayHasTakenTheNameOfTheirs) {
  const auto job = [](const std::string& array) {
    return step(named("to be kept"), [&] { open<int, 1>(array)(0) += 1; });
  };
  tarn::remove("kept output");
  fresh<int>("output", Domain{4});
  EXPECT_TRUE(job("output"));
  tarn::rename("output", "kept output");
  EXPECT_FALSE(job("kept output"));
  const auto second = create<int>("output", Domain{4});
  EXPECT_THAT(error_from([&] { job("output"); }), HasSubstr("another array is now"));
  EXPECT_THAT(second.get(), Each(0));
}

TEST(Steps, StillDependOnWhatAFailedInnerStepReadOrOverwrote) {
  const Line a = fresh<Index>("a", spread(kSize));
  const Line b = fresh<Index>("b", spread(kSize));
  for (const bool reads_within : {true, false}) {
    const auto closure = [&] {
      Index seen = 0;
      in_failing_step([&] {
        if (reads_within) seen = a(3);
        a.put(std::vector<Index>(kSize, 7));
      });
      b(0) = reads_within ? seen : Index(a(3));
      from_outside([&] { a(3) += 1; });
    };
    EXPECT_THROW(step(closure), Conflict);
  }
}

TEST(Steps, SettledAsNotAppliedNeverAre) {
  const Line a = fresh<Index>("a", spread(kSize));
  const std::string name = new_name();
  const auto closure = [&] {
    add_to_all(a, 1);
    from_outside([&] { EXPECT_FALSE(settle(name)); });
  };
  EXPECT_THAT(error_from([&] { step(named(name), closure); }), HasSubstr("never be applied"));
  EXPECT_FALSE(settle(name));
  EXPECT_THAT(a.get(), Each(0));
}

TEST(OverlappedSteps, EachBuildOnTheOneBefore) {
  const Line a = fresh<Index>("a", spread(kSize));
  std::vector<Saving> saves;
  saves.reserve(80);
  for (Index round = 0; round < 80; ++round) {
    saves.push_back(step_async([&] {
      EXPECT_EQ(Index(a(kSize - 1)), round);
      forall(a.domain(), [=](Index i) { a(i) = a(kSize - 1 - i) + 1; });
    }));
  }
  EXPECT_THAT(a.get(), Each(80));
  for (const Saving& save : saves) EXPECT_TRUE(save.is_done() && save.wait());
}

TEST(OverlappedSteps, DoNotConflictWithTheirOwnBlindWrites) {
  const Line a = fresh<Index>("a", spread(kSize));
  for (Index round = 1; round <= 10; ++round) {
    step_async([&] { a(0) = round; });
    step_async([&] { a(1) = round; });
    step([&] { a(2) = a(0) + a(1); });
    EXPECT_EQ(Index(a(2)), 2 * round);
  }
}

TEST(OverlappedSteps, SurviveALaterOneThatThrows) {
  const Line a = fresh<Index>("a", spread(kSize));
  step_async([&] { add_to_all(a, 1); });
  const auto closure = [&] {
    add_to_all(a, 100);
    throw std::logic_error("changed my mind");
  };
  EXPECT_THROW(step_async(closure), std::logic_error);
  step([&] { add_to_all(a, 1); });
  EXPECT_THAT(a.get(), Each(2));
}

TEST(OverlappedSteps, MergeWithOtherWriters) {
  const Line a = fresh<Index>("a", spread(kSize));
  in_threads(3, [&](int) {
    for (int round = 0; round < 15; ++round) step_async([&] { add_to_all(a, 1); });
    a(0) += 0;
  });
  EXPECT_THAT(a.get(), Each(45));
}

// The lock that another thread holds keeps the first save waiting until the second step has begun.
TEST(OverlappedSteps, FailWithTheOneBefore) {
  const Line a = fresh<Index>("a", spread(kSize));
  const Line b = fresh<Index>("b", spread(kSize));
  std::promise<void> locked, begun;
  const std::jthread other([&] {
    step(exclusive(a), [&] {
      locked.set_value();
      begun.get_future().wait();
      a(0) = 50;
    });
  });
  locked.get_future().wait();
  const Saving first = step_async([&] { a(0) = a(0) + 1; });
  const auto second = [&] {
    begun.set_value();
    add_to_all(b, 1);
  };
  EXPECT_THROW(step_async(second).wait(), Conflict);
  EXPECT_THROW(first.wait(), Conflict);
  EXPECT_EQ(Index(a(0)), 50);
  EXPECT_THAT(b.get(), Each(0));
}

TEST(OverlappedSteps, ThrowNothingThatRestsOnAFailedSave) {
  const Line a = fresh<Index>("a", spread(kSize));
  std::promise<void> locked, has_read;
  const std::jthread other([&] {
    step(exclusive(a), [&] {
      locked.set_value();
      has_read.get_future().wait();
      a(0) = 50;
    });
  });
  locked.get_future().wait();
  step_async([&] { a(0) = a(0) + 1; });
  const auto second = [&] {
    const Index seen = a(0);
    has_read.set_value();
    if (seen == 1) throw std::logic_error("a value that was never saved");
  };
  EXPECT_THROW(step_async(second), Conflict);
}

TEST(OverlappedSteps, ReadWhatWasSavedBeforeTheirCall) {
  const Line a = fresh<Index>("a", spread(kSize));
  const Line ready = fresh<Index>("ready", Domain{1});
  for (Index round = 1; round <= 5; ++round) {
    step_async([&] {
      add_to_all(a, 1);
      from_outside([&] { ready(0) = round; });
    });
    EXPECT_TRUE(step_async([&] { EXPECT_EQ(Index(ready(0)), round); }).wait());
  }
}

Saving conflicting_save(const Line& a) {
  return step_async([&] {
    a(0) = a(0) + 100;
    from_outside([&] { a(0) += 1; });
  });
}

TEST(OverlappedSteps, ThatFailAreReportedOnce) {
  const Line a = fresh<Index>("a", spread(kSize));
  conflicting_save(a);
  EXPECT_THROW(a(1) = 1, Conflict);
  EXPECT_THROW(conflicting_save(a).wait(), Conflict);
  EXPECT_THAT(a.get({{0}, {2}}), ElementsAre(2, 0));
}

TEST(OverlappedSteps, AreSavedBeforeTheProgramEnds) {
  const Line a = fresh<Index>("a", spread(kSize));
  in_programs(1, [](int) { step_async([] { add_to_all(open<Index, 1>("a"), 1); }); });
  EXPECT_THAT(a.get(), Each(1));
  const testing::Outcome unheard =
      start_program([](int) { conflicting_save(open<Index, 1>("a")); })->wait();
  EXPECT_NE(unheard.exit_code, 0);
  EXPECT_THAT(unheard.err, HasSubstr("another program changed"));
}

}  // namespace
}  // namespace tarn::scenario
