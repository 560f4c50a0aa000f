// Loops and steps while their nodes, workers or caller fail. The cluster is this test's own.
#include <unistd.h>

#include <csignal>
#include <future>
#include <nlohmann/json.hpp>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using testing::eventually;
using testing::is_running;

constexpr Index kSize = 640;
using Line = Array<Index, 1>;

std::filesystem::path cluster_folder() {
  return std::filesystem::path(std::getenv("TARN_CLUSTER")).parent_path();
}

std::string tarn_command(const std::string& command, std::vector<std::string> options = {}) {
  options.insert(options.begin(), {testing::built("tarn"), command});
  const testing::Outcome outcome =
      testing::run({options, {{"TARN_CLUSTER", cluster_folder() / "cluster.toml"}}});
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  return outcome.out;
}

nlohmann::json cluster_status() {
  return nlohmann::json::parse(tarn_command("status", {"--json"}));
}
void restart_nodes() { tarn_command("up", {"--dir", cluster_folder()}); }

pid_t pid_of(int node) {
  return std::stoi(
      testing::read_text(cluster_folder() / ("node-" + std::to_string(node) + ".pid")));
}

std::vector<pid_t> workers() {
  const nlohmann::json status = cluster_status();
  std::vector<pid_t> pids;
  for (const auto& node : status["nodes"])
    for (const auto& worker : node.value("workers", nlohmann::json::array()))
      pids.push_back(worker["pid"]);
  return pids;
}

void send(pid_t process, int signal) {
  ASSERT_GT(process, 0);
  ASSERT_EQ(kill(process, signal), 0);
  if (signal == SIGKILL) {
    ASSERT_TRUE(eventually([&] { return !is_running(process); }));
  }
}

bool is_in_a_loop() {
  return cluster_status()["programs"].dump().find("forall at") != std::string::npos;
}

// Adds 1 to every element, slowly, with reads, calls and increments that cross nodes.
void add_slowly(const Line& a) {
  forall(a.domain(), [=](Index i) {
    usleep(20'000);
    const Index far = (i + 16) % kSize;
    on(a(far), [=] { a(far) += 1 + a(far) - a(i); });
  });
}

void add_quickly(const Line& a) {
  forall(a.domain(), [=](Index i) { a(i) = a(kSize - 1 - i) + 1; });
}

// A loop passes over a node that is slow to answer, as any may be on a busy machine.
void start_every_worker(const Line& a) {
  const std::size_t nodes = cluster_status()["nodes"].size();
  ASSERT_TRUE(eventually([&] {
    reduce(a.domain(), sum, [=](Index i) -> Index { return a(i); });
    return workers().size() == nodes;
  }));
}

// The fault strikes in the middle of a loop, and then between the parts of a step.
void expect_ride_through(const std::function<void(int)>& strike,
                         const std::function<void(int)>& mend) {
  const Line a = fresh<Index>("a", spread(kSize));
  add_quickly(a);
  int victim = a.domain().owner(0);
  std::future<void> loop = std::async(std::launch::async, [&] { add_slowly(a); });
  ASSERT_TRUE(eventually(is_in_a_loop));
  strike(victim);
  loop.get();
  EXPECT_THAT(a.get(), Each(2));
  mend(victim);

  int runs = 0;
  victim = a.domain().owner(16);
  step_async([&] { add_quickly(a); });
  step_async([&] {
    ++runs;
    add_quickly(a);
    for (Index i = 0; i < kSize; ++i) a(i) = a(i) + 1;
    add_quickly(a);
    strike(victim);
    add_quickly(a);
  }).wait();
  EXPECT_EQ(runs, 1);
  EXPECT_THAT(a.get(), Each(7));
  mend(victim);

  victim = a.domain().owner(32);
  step([&] {
    add_quickly(a);
    strike(victim);
  });
  EXPECT_THAT(a.get(), Each(8));
  mend(victim);
}

// The first convoy is replayed, and the second is struck as it runs.
TEST(Faults, CostADeferredStepOnlyTime) {
  const Line a = fresh<Index>("a", spread(kSize)), b = fresh<Index>("b", spread(kSize));
  std::future<void> ended = std::async(std::launch::async, [&] {
    step(deferred, [&] {
      add_quickly(a);
      add_quickly(b);
      add_slowly(a);
      add_slowly(b);
    });
  });
  ASSERT_TRUE(eventually(is_in_a_loop));
  usleep(500'000);
  send(workers().at(0), SIGKILL);
  ended.get();
  EXPECT_THAT(a.get(), Each(2));
  EXPECT_THAT(b.get(), Each(2));
}

// The second loop is wrongly guessed to be independent, and spins while another worker dies.
TEST(Faults, LeaveNoBodyOfAConvoySpinning) {
  const Line wide = fresh<Index>("wide", spread(kSize)), a = fresh<Index>("a", spread(16));
  add_quickly(wide);
  forall(wide.domain(), [=](Index i) { wide(i) = 0; });
  start_every_worker(wide);
  const int victim = (a.domain().owner(0) + 1) % 3;
  const pid_t worker = cluster_status()["nodes"][victim]["workers"].at(0)["pid"];
  std::future<void> ended = std::async(std::launch::async, [&] {
    step(deferred, [&] {
      forall(a.domain(), [=](Index i) { a(i) = 1; });
      step([] {});
      forall(spread(16), [=](Index i) { wide(i) = 1; });
      forall(a.domain(), [=](Index i) {
        const Index stride = wide(i);
        volatile Index reached = 0;
        while (reached < 5) reached = reached + stride;
        a(i) = reached;
      });
    });
  });
  usleep(1'000'000);
  kill(worker, SIGKILL);
  ended.get();
  EXPECT_THAT(a.get(), Each(5));
}

TEST(Faults, AKilledWorkerCostsOnlyTime) {
  const auto kill_its_worker = [](int node) {
    const nlohmann::json status = cluster_status();
    for (const auto& worker : status["nodes"][node]["workers"]) send(worker["pid"], SIGKILL);
  };
  expect_ride_through(kill_its_worker, [](int) {});
}

TEST(Faults, AKilledNodeCostsOnlyTime) {
  expect_ride_through([](int node) { send(pid_of(node), SIGKILL); }, [](int) { restart_nodes(); });
}

TEST(Faults, APausedNodeCostsOnlyTime) {
  expect_ride_through([](int node) { send(pid_of(node), SIGSTOP); },
                      [](int node) {
                        send(pid_of(node), SIGCONT);
                        restart_nodes();
                      });
}

TEST(ManyNodes, ReplaceAllTheirWorkersAtOnce) {
  const Line a = fresh<Index>("a", spread(kSize));
  for (int round = 0; round < 3; ++round) {
    add_quickly(a);
    for (const pid_t worker : workers()) kill(worker, SIGKILL);
  }
  EXPECT_THAT(a.get(), Each(3));
}

void cut_power() {
  for (int node = 0; node < 4; ++node) send(pid_of(node), SIGKILL);
}

TEST(PowerCuts, LeaveEachLoopWholeOrAbsent) {
  const Domain grid{600, 700};
  fresh<double>("field", grid);
  double saved = 0;
  for (int cut = 0; cut < 3; ++cut) {
    const auto writer = start_program([](int) {
      const auto field = open<double, 2>("field");
      while (true) {
        forall(field.domain(), [=](Index y, Index x) { field(y, x) = field(599 - y, x) + 1; });
        std::printf("%.0f\n", double(field(0, 0)));
        std::fflush(stdout);
      }
    });
    ASSERT_TRUE(eventually([&] { return std::ranges::count(writer->out(), '\n') > 2 + cut; }));
    cut_power();
    writer->signal(SIGKILL);
    std::istringstream lines(writer->wait().out);
    for (double line = 0; lines >> line;) saved = line;
    restart_nodes();

    const auto field = open<double, 2>("field");
    const auto [least, most] =
        reduce(grid, std::tuple(min, max), [=](Index y, Index x) { return field(y, x); });
    EXPECT_EQ(least, most);
    EXPECT_THAT(least, ::testing::AnyOf(saved, saved + 1));
  }
}

TEST(PowerCuts, AreRiddenOutByAStep) {
  const Line a = fresh<Index>("a", spread(kSize));
  step([&] {
    add_quickly(a);
    cut_power();
    restart_nodes();
    add_quickly(a);
  });
  EXPECT_THAT(a.get(), Each(2));
}

// The step has read one block when `meanwhile` runs, and the rest only after it.
void expect_one_snapshot(const std::function<void()>& meanwhile) {
  const Line a = open<Index, 1>("a");
  step([&] {
    const Index first = a(0);
    meanwhile();
    EXPECT_EQ(reduce(a.domain(), sum, [=](Index i) -> Index { return a(i); }), first * kSize);
  });
}

TEST(PowerCuts, LeaveAReadingStepItsSnapshot) {
  const Line a = fresh<Index>("a", spread(kSize));
  add_quickly(a);
  expect_one_snapshot([&] {
    from_outside([&] { add_quickly(a); });
    cut_power();
    restart_nodes();
    from_outside([&] { add_quickly(a); });
  });
}

TEST(Callers, ThatAreSuspendedInAReadingStepKeepItsSnapshot) {
  const Role add = [](int) { add_quickly(open<Index, 1>("a")); };
  fresh<Index>("a", spread(kSize));
  in_programs(1, add);
  const auto caller = start_program([](int) {
    expect_one_snapshot([] {
      std::puts("stopping");
      std::fflush(stdout);
      EXPECT_EQ(raise(SIGSTOP), 0);
    });
  });
  ASSERT_TRUE(eventually([&] { return caller->out().find("stopping") != std::string::npos; }));
  in_programs(1, add);
  sleep(5);  // Longer than a lock's lease, and than old versions are kept without one.
  caller->signal(SIGCONT);
  const testing::Outcome outcome = caller->wait();
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
}

TEST(Outages, EndInAnErrorThatNamesTheNodesAndCanBeSettled) {
  const Line a = fresh<Index>("a", spread(kSize));
  const Line b = fresh<Index>("b", Domain{1});
  add_quickly(a);
  b(0) = 0;
  const int left = b.domain().owner(0);
  for (const int node : {left + 1, left + 2}) send(pid_of(node % 3), SIGSTOP);
  CallName unknown;
  in_threads(2, [&](int role) {
    if (role == 0) {
      EXPECT_THAT(error_from([&] { add_quickly(a); }), HasSubstr("not answering"));
      return;
    }
    try {
      b(0) += 1;
      ADD_FAILURE() << "one node of three saved a write";
    } catch (const OutcomeUnknown& error) {
      unknown = error.id();
    }
  });
  for (const int node : {left + 1, left + 2}) send(pid_of(node % 3), SIGCONT);
  const bool applied = settle(unknown);
  EXPECT_EQ(Index(b(0)), applied ? 1 : 0);
  EXPECT_EQ(settle(unknown), applied);
  EXPECT_THAT(a.get(), Each(1));
}

void hold_a_lock_for_ever() {
  const Line a = open<Index, 1>("a");
  step(exclusive(a), [&] {
    forall(a.domain(), [=](Index i) {
      a(i) = 99;
      while (true) usleep(10'000);
    });
  });
}

TEST(Callers, ThatEndTakeTheirWorkersAndLocksWithThem) {
  const Line a = fresh<Index>("a", spread(kSize));
  for (const int signal : {SIGINT, SIGKILL}) {
    const auto caller = start_program([](int) {
      start_every_worker(open<Index, 1>("a"));
      hold_a_lock_for_ever();
    });
    ASSERT_TRUE(eventually([] { return is_in_a_loop() && workers().size() == 3; }));
    const std::vector<pid_t> pids = workers();
    caller->signal(signal);
    EXPECT_EQ(caller->wait().exit_code, 128 + signal);
    EXPECT_TRUE(eventually([&] { return std::ranges::none_of(pids, is_running); }));
    EXPECT_EQ(a(0).fetch_add(0), 0);
  }
}

TEST(Callers, ThatAreCancelledGetAnError) {
  const Line a = fresh<Index>("a", spread(kSize));
  const auto caller = start_program(
      [](int) { EXPECT_THAT(error_from(hold_a_lock_for_ever), HasSubstr("cancelled")); });
  ASSERT_TRUE(eventually(is_in_a_loop));
  tarn_command("cancel", {cluster_status()["programs"][0]["id"].get<std::string>()});
  const testing::Outcome outcome = caller->wait();
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  EXPECT_EQ(a(0).fetch_add(0), 0);
}

TEST(Callers, ThatLoseTheirLocksGetAnErrorThatIsNoConflict) {
  const Line a = fresh<Index>("a", spread(kSize));
  const Line has_read = fresh<Index>("b", spread(kSize));
  const auto caller = start_program([](int) {
    const Line mine = open<Index, 1>("a");
    const Line flag = open<Index, 1>("b");
    const auto add_one = [&] {
      const Index before = mine(0);
      std::async(std::launch::async, [&] { flag(0) = 1; }).get();
      EXPECT_EQ(raise(SIGSTOP), 0);
      mine(1) = before + 1;
    };
    const auto run = [&] {
      try {
        step(exclusive(mine), add_one);
      } catch (const Conflict& conflict) {
        ADD_FAILURE() << conflict.what();
      }
    };
    EXPECT_THAT(error_from(run), HasSubstr("lost its locks"));
  });
  ASSERT_TRUE(eventually([&] { return Index(has_read(0)) == 1; }));
  a(0) = 5;  // Waits until the lock has lapsed.
  caller->signal(SIGCONT);
  const testing::Outcome outcome = caller->wait();
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  EXPECT_EQ(Index(a(1)), 0);
}

TEST(Callers, ThatAreSuspendedInAStepCarryOnLater) {
  const Line a = fresh<Index>("a", spread(kSize));
  const auto caller = start_program([](int) {
    const Line mine = open<Index, 1>("a");
    step(exclusive(mine), [&] {
      add_quickly(mine);
      add_slowly(mine);
    });
  });
  ASSERT_TRUE(eventually(is_in_a_loop));
  caller->signal(SIGSTOP);
  EXPECT_TRUE(eventually([] { return workers().empty(); }));
  caller->signal(SIGCONT);
  const testing::Outcome outcome = caller->wait();
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  EXPECT_THAT(a.get(), Each(2));
}

}  // namespace
}  // namespace tarn::scenario
