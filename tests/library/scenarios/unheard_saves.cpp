// However a program goes on after an overlapped step, it hears if the step was not saved.
#include <pthread.h>

#include <csignal>
#include <future>
#include <thread>

#include "caller/library/saves.hpp"
#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using Line = Array<Index, 1>;

Saving conflicting_save(const Line& a) {
  return step_async([&] {
    a(0) = a(0) + 100;
    from_outside([&] { a(0) += 1; });
  });
}

Saving save_ending_in(const Status& status) {
  return library::start_save([status] { return status; });
}

TEST(OverlappedSteps, ThatFailAreReportedByWhateverComesNext) {
  const Line a = fresh<Index>("a", spread(100));
  const auto plane = fresh<double>("plane", Domain{8, 8});
  const auto sums = fresh<double>("sums", Domain{8});
  tarn::remove("new");
  const std::vector<std::function<void()>> calls{
      [] { create<int>("new", Domain{1}); },
      [] { open<Index, 1>("a"); },
      [] { describe("a"); },
      [] { list(); },
      [] { step([] { create<int>("new", Domain{1}); }); },
      [] { forall(Domain{0}, [](Index) {}); },
      [&] {
        reduce(plane.domain(), along(sums, 0), sum, [=](Index y, Index x) { return plane(y, x); });
      }};
  for (const auto& call : calls) {
    conflicting_save(a);
    EXPECT_THROW(call(), Conflict);
    save_ending_in({Code::kNoSpace, "the disks are full"});
    EXPECT_THAT(error_from(call), HasSubstr("the disks are full"));
    EXPECT_TRUE(list("new").empty());
  }
}

TEST(OverlappedSteps, AreCoveredByTheWaitOfOneThatIsSkipped) {
  const Line a = fresh<Index>("a", spread(100));
  const StepOptions name = named("covered");
  ASSERT_TRUE(step(name, [&] { a(50) = 1; }));
  std::promise<Status> end;
  library::start_save([&] { return end.get_future().get(); });
  const Saving skipped = step_async(name, [] {});
  EXPECT_FALSE(skipped.is_done());
  end.set_value({Code::kNoSpace, "the disks are full"});
  EXPECT_THAT(error_from([&] { skipped.wait(); }), HasSubstr("the disks are full"));
  EXPECT_FALSE(skipped.wait());
}

TEST(OverlappedSteps, ThatFailAreNamedInTheError) {
  const Line a = fresh<Index>("a", spread(100));
  step_async(named("the conflicting day"), [&] {
    a(0) = a(0) + 100;
    from_outside([&] { a(0) += 1; });
  });
  const Saving last = save_ending_in({Code::kInvalid, "it began on top of that"});
  EXPECT_THAT(error_from([&] { last.wait(); }), HasSubstr("\"the conflicting day\""));
  std::thread([&] {
    step_async([&] { a(1) = 1; }).wait();
    EXPECT_THAT(error_from([&] { conflicting_save(a).wait(); }), HasSubstr("step_async number 2"));
  }).join();
}

TEST(OverlappedSteps, TellOfAnUnknownOutcomeButThrowItOnlyForItsOwnStep) {
  const Line a = fresh<Index>("a", spread(100));
  const Status unknown{
      .code = Code::kOutcomeUnknown, .message = "settle call first", .subject = "first"};
  const Status later{Code::kInvalid, "it has an error of its own"};
  for (const bool waits : {true, false}) {
    const Saving first = save_ending_in(unknown);
    const Saving last = save_ending_in(later);
    try {
      waits ? void(last.wait()) : void(a(0) = 1);
      ADD_FAILURE() << "nothing was thrown";
    } catch (const Error& error) {
      EXPECT_EQ(dynamic_cast<const OutcomeUnknown*>(&error), nullptr);
      EXPECT_THAT(error.what(), HasSubstr("settle call first"));
    }
    try {
      first.wait();
      ADD_FAILURE() << "nothing was thrown";
    } catch (const OutcomeUnknown& error) {
      EXPECT_EQ(error.id(), "first");
    }
    EXPECT_THAT(error_from([&] { last.wait(); }), HasSubstr("of its own"));
    EXPECT_THAT(a.get(), Each(0));
  }
}

void add_one() {
  const Line a = open<Index, 1>("a");
  step_async([&] { a(0) += 1; });
}

// Leaves a thread behind that never ends, as a pool's threads don't.
void on_lasting_thread(const std::function<void()>& work) {
  const auto done = std::make_shared<std::promise<void>>();
  std::future<void> has_worked = done->get_future();
  std::thread([work, done] {
    work();
    done->set_value();
    while (true) pause();
  }).detach();
  has_worked.wait();
}

void end_program(int way) {
  if (way == 1) std::quick_exit(0);
  if (way == 2) std::thread([] { std::exit(0); }).join();
  if (way == 3) step([] { std::exit(0); });
}

TEST(OverlappedSteps, OfEveryThreadDecideTheExitCode) {
  const Line a = fresh<Index>("a", spread(100));
  for (int way = 0; way < 4; ++way) {
    const auto late = [](int way) {
      on_lasting_thread([] {
        const Line a = open<Index, 1>("a");
        library::start_save([a] {
          std::this_thread::sleep_for(std::chrono::milliseconds(200));
          a(0) += 1;
          return Status{};
        });
      });
      end_program(way);
    };
    EXPECT_EQ(start_program(late, way)->wait().exit_code, 0);
    EXPECT_EQ(Index(a(0)), 2 * way + 1);
    const auto failing = [](int way) {
      on_lasting_thread([] { conflicting_save(open<Index, 1>("a")); });
      end_program(way);
    };
    const testing::Outcome outcome = start_program(failing, way)->wait();
    EXPECT_EQ(outcome.exit_code, 1);
    EXPECT_THAT(outcome.err, HasSubstr("another program changed"));
  }
}

TEST(OverlappedSteps, AreSavedFromExitHandlers) {
  const Line a = fresh<Index>("a", spread(100));
  in_programs(2, [](int in_step) {
    std::atexit(add_one);
    add_one();
    std::atexit(add_one);
    if (in_step != 0) step(exclusive(open<Index, 1>("a")), [] { std::exit(0); });
  });
  EXPECT_EQ(Index(a(0)), 6);
}

// A sanitizer can't follow these.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
TEST(OverlappedSteps, AreSavedWithoutAThreadToSpare) {
  const Line a = fresh<Index>("a", spread(100));
  in_programs(1, [](int) {
    add_one();
    list();
    pthread_attr_t vast;
    pthread_attr_init(&vast);
    pthread_attr_setstacksize(&vast, std::size_t{1} << 60);
    pthread_setattr_default_np(&vast);
    add_one();
    add_one();
  });
  EXPECT_EQ(Index(a(0)), 3);
}

TEST(OverlappedSteps, DoNotKeepASignalsHandlerFromEndingTheProgram) {
  const auto interrupted = [](int) {
    list();
    std::signal(SIGINT, [](int) { std::exit(0); });
    library::start_save([]() -> Status {
      while (true) pause();
    });
    std::raise(SIGINT);
  };
  const testing::Outcome outcome = start_program(interrupted)->wait();
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.err, HasSubstr("it may be lost"));
}
#endif

}  // namespace
}  // namespace tarn::scenario
