// Which losses of workers count against a loop, and how loops of several threads take turns.
#include <unistd.h>

#include <csignal>
#include <future>
#include <sstream>
#include <thread>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kSize = 160;
using Line = Array<Index, 1>;

Index now_ms() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

// No try can end until the killing has stopped.
TEST(RepeatedFaults, FromOutsideNeverFailALoop) {
  const Line a = fresh<Index>("a", spread(kSize));
  const Index until = now_ms() + 6000;
  std::future<void> loop = std::async(std::launch::async, [=] {
    forall(a.domain(), [=](Index i) {
      while (now_ms() < until) usleep(1000);
      a(i) += 1;
    });
  });
  const std::filesystem::path folder =
      std::filesystem::path(std::getenv("TARN_CLUSTER")).parent_path();
  for (int round = 0; now_ms() < until; ++round) {
    usleep(100'000);
    const std::string node = std::to_string(
        std::stoi(testing::read_text(folder / ("node-" + std::to_string(round % 4) + ".pid"))));
    std::istringstream children(
        testing::read_text(std::filesystem::path("/proc") / node / "task" / node / "children"));
    for (pid_t worker = 0; children >> worker;) kill(worker, round % 3 == 0 ? SIGTERM : SIGKILL);
  }
  EXPECT_EQ(error_from([&] { loop.get(); }), "no error");
  EXPECT_THAT(a.get(), Each(1));
}

TEST(RepeatedFaults, OfABodyThatSignalsItsWorkerFailItsLoop) {
  const Line a = fresh<Index>("a", spread(kSize));
  for (const int signal : {SIGKILL, SIGTERM, SIGSTOP}) {
    const auto body = [=](Index i) { a(i) = i % 2 == 0 ? raise(signal) : kill(getpid(), signal); };
    EXPECT_THAT(error_from([&] { forall(a.domain(), body); }),
                AllOf(HasSubstr("workers keep ending"), HasSubstr("with a signal")));
  }
}

TEST(RepeatedFaults, OfOneThreadsBodiesLetAnothersLoopEnd) {
  const Line a = fresh<Index>("a", spread(kSize));
  for (const bool exits : {false, true}) {
    const std::jthread unlucky([=](const std::stop_token& stop) {
      const auto body = [=](Index) { exits ? _exit(3) : std::abort(); };
      while (!stop.stop_requested())
        EXPECT_NE(error_from([&] { forall(a.domain(), body); }), "no error");
    });
    const auto slow = [=](Index i) { usleep(50'000), a(i) += 1; };
    EXPECT_EQ(error_from([&] { forall(a.domain(), slow); }), "no error");
  }
  EXPECT_THAT(a.get(), Each(2));
}

}  // namespace
}  // namespace tarn::scenario
