// A body that goes wrong fails its own loop, and nothing else.
#include <unistd.h>

#include <cstdlib>
#include <thread>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kSize = 2000;
using Line = Array<Index, 1>;

// Iterations 777 and above make the mistake, first directly and then inside `on`.
template <class Mistake>
void expect_failure(Mistake mistake, const std::string& cause) {
  const Line a = fresh<Index>("victim", spread(kSize));
  for (const bool in_call : {false, true}) {
    const auto body = [=](Index i) {
      a(i) = 1 + a(kSize - 1 - i);
      if (i >= 777) in_call ? on(a(kSize - 1 - i), [=] { mistake(a); }) : mistake(a);
    };
    const std::string where = "forall at " __FILE__ ":" + std::to_string(__LINE__ + 1);
    const std::string error = error_from([&] { forall(a.domain(), body); });
    EXPECT_THAT(error, AllOf(HasSubstr(where), HasSubstr("at index (777)"), HasSubstr(cause)));
    EXPECT_EQ(reduce(a.domain(), max, [=](Index i) { return a(i); }), 0);
  }
}

TEST(FailingBodies, Throw) {
  expect_failure([](Line) { throw std::runtime_error("bad cell"); }, "bad cell");
  expect_failure([](Line) { throw 42; }, "not a std::exception");
}

TEST(FailingBodies, ThrowFromAHandlerThatHasWaited) {
  expect_failure(
      [](Line a) {
        try {
          throw std::runtime_error("first");
        } catch (const std::exception& error) {
          Index total = 0;
          for (Index i = 0; i < 64; i += 16) total += on(a(i), [=] { return a(i); });
          throw std::runtime_error(error.what() + std::to_string(total));
        }
      },
      "first0");
}

TEST(FailingBodies, IndexOutOfBounds) {
  expect_failure([](Line a) { a(0) = a(kSize); }, "index (2000) is out of bounds for \"victim\"");
  expect_failure([](Line a) { a(-1) = 0; }, "index (-1) is out of bounds");
  expect_failure([](Line a) { a(INT64_MIN) += 1; }, "is out of bounds");
  expect_failure([](Line a) { on(a(INT64_MAX), [] {}); }, "is out of bounds");
}

TEST(FailingBodies, CannotCatchTheirWayOutOfBounds) {
  expect_failure(
      [](Line a) {
        try {
          a(kSize) = 1;
        } catch (...) {
          a(0) = 2;
        }
      },
      "out of bounds");
}

[[gnu::no_sanitize("address", "undefined", "thread"), gnu::noinline]] void write_to_nowhere() {
  static int* volatile nowhere = nullptr;
  *nowhere = 1;
}

TEST(FailingBodies, Crash) {
  expect_failure([](Line) { write_to_nowhere(); }, "signal 11");
  expect_failure([](Line) { std::abort(); }, "signal 6");
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // They have other allocators.
// glibc notices the second free() while it holds its lock.
TEST(CorruptHeaps, FailTheirLoopAndDoNotHangIt) {
  const Line a = fresh<Index>("bystander", spread(64));
  const auto free_twice = [=](Index i) {
    a(i) = 1;
    if (i != 5) return;
    std::array<void* volatile, 16> blocks{};
    for (void* volatile& block : blocks) block = std::malloc(50'000);
    for (int time = 0; time < 2; ++time) std::free(blocks[8]);
  };
  EXPECT_THAT(error_from([&] { forall(a.domain(), free_twice); }), HasSubstr("failing_bodies.cpp"));
  EXPECT_THAT(a.get(), Each(0));
}
#endif

[[gnu::noinline]] Index recurse(Index depth) {
  const volatile Index kept = depth;
  return depth < 0 ? 0 : recurse(depth + 1) ^ kept;
}

TEST(FailingBodies, OverflowTheirStack) {
  expect_failure([](Line a) { a(0) = recurse(a(1) * 0); }, "overflowed its stack");
}

[[gnu::noinline]] void use_start_of_local_array(Index bytes) {
  *static_cast<volatile char*>(alloca(bytes)) = 1;
}

// As in a library that was built without Tarn's options.
[[gnu::noinline, gnu::optimize("no-stack-clash-protection")]] void use_start_unprobed(Index bytes) {
  *static_cast<volatile char*>(alloca(bytes)) = 1;
}

TEST(FailingBodies, CannotJumpOverTheEndOfTheirStack) {
  for (const Index bytes : {Index{90} << 20, Index{3} << 30}) {
    expect_failure([=](Line) { use_start_of_local_array(bytes << 6); }, "overflowed its stack");
    expect_failure([=](Line) { use_start_unprobed(bytes); }, "overflowed its stack");
  }
}

TEST(FailingBodies, FailOnAThreadThatTheyStarted) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the sanitizer can't follow a jump out of its pthread_join";
#endif
  expect_failure([](Line a) { std::thread([=] { a(0) = 1; }).join(); },
                 "a thread that a body has started");
  expect_failure([](Line) { std::thread(write_to_nowhere).join(); }, "signal 11");
}

TEST(FailingBodies, CallExit) {
  expect_failure([](Line) { std::exit(3); }, "exit(3)");
}

TEST(FailingBodies, EndTheirWorker) {
  const Line a = fresh<Index>("victim", spread(kSize));
  const std::string error =
      error_from([&] { forall(a.domain(), [=](Index i) { _exit(a(i) = 3); }); });
  EXPECT_THAT(error, AllOf(HasSubstr(__FILE__), HasSubstr("workers keep ending")));
  EXPECT_THAT(a.get(), Each(0));
}

TEST(FailingBodies, UseWhatIsOnlyForTheCaller) {
  const std::string refusal = "can't be used inside a body";
  expect_failure([](Line a) { forall(a.domain(), [](Index) {}); }, refusal);
  expect_failure([](Line a) { reduce(a.domain(), sum, [](Index i) { return i; }); }, refusal);
  expect_failure([](Line) { step([] {}); }, "tarn::step " + refusal);
  expect_failure([](Line a) { a(0).fetch_add(1); }, "fetch_add " + refusal);
  expect_failure(
      [](Line a) {
        Index expected = 0;
        a(0).compare_exchange(expected, 1);
      },
      "compare_exchange " + refusal);
  expect_failure([](Line) { create<int>("inner", Domain{1}); }, refusal);
}

TEST(FailingBodies, UseAHandleOfNoArray) {
  expect_failure([](Line) { Line()(0) = 1; }, "never opened");
  const Line gone = fresh<Index>("gone", spread(kSize));
  tarn::remove("gone");
  expect_failure([=](Line a) { a(0) = gone(0); }, "removed");
}

TEST(FailingBodies, LeaveTheRestOfTheirStepWhole) {
  const Line a = fresh<Index>("victim", spread(kSize));
  step([&] {
    forall(a.domain(), [=](Index i) { a(i) += 1; });
    const auto crash = [=](Index i) {
      a(i) += 100;
      if (i == 5) std::abort();
    };
    EXPECT_THAT(error_from([&] { forall(a.domain(), crash); }), HasSubstr("at index (5)"));
    forall(a.domain(), [=](Index i) { a(i) += 1; });
  });
  EXPECT_THAT(a.get(), Each(2));
}

TEST(FailingBodies, GoUnnoticedByOtherThreads) {
  const Line a = fresh<Index>("bystander", spread(64));
  in_threads(2, [&](int role) {
    if (role == 0) {
      return forall(a.domain(), [=](Index i) {
        usleep(50'000);
        a(i) += 1;
      });
    }
    for (int round = 0; round < 12; ++round)
      EXPECT_THAT(error_from([&] { on(a(0), [] { std::abort(); }); }), HasSubstr("signal 6"));
  });
  EXPECT_THAT(a.get(), Each(1));
}

}  // namespace
}  // namespace tarn::scenario
