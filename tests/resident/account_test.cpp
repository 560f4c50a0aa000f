// The choice of where a step's loops run, with made-up times.
#include "caller/resident/account.hpp"

#include <gtest/gtest.h>

namespace tarn::resident {
namespace {

constexpr int kThreads = 4;

// A program with one body over one array, and what its loops really take.
struct Simulated {
  Seconds launch = 1e-3, iteration = 2e-9, byte = 1e-9;
  std::size_t bytes = 20'000'000;
  int cluster_threads = 8;
  double dense_share = 0;     // Of its iterations.
  Seconds probe_latency = 0;  // Beyond a launch's.
  Account account{placement::Policy::Place::kAdaptive, kThreads, cluster_threads};
  LoopRecord loop{.arrays = {{ArrayId{1}, {true, true}}}};
  bool is_held = false;
  Seconds taken = 0, on_workers = 0;

  void run_loop(Index size) {
    const Seconds work = iteration * static_cast<double>(size);
    const Seconds launched = launch + work / cluster_threads;
    on_workers += launched;
    const std::size_t lacking = is_held ? 0 : bytes;
    const Account::Wants wants{is_held, true, lacking, lacking, lacking};
    while (const std::size_t probe = account.probe_due(wants)) {
      const Seconds time = launch + probe_latency + byte * static_cast<double>(probe);
      account.note_probe(probe, time), taken += time;
    }
    bool is_here = account.choose(loop, size, wants) == Account::Choice::kHere;
    if (is_here && !std::exchange(is_held, true)) account.note_fetch(bytes, transfer());
    if (const Seconds patience = account.patience_with(loop, size);
        is_here && work / kThreads > patience) {
      account.note_dropped(loop, size, patience, false);
      taken += patience, is_here = false;
    }
    if (is_here)
      return taken += work / kThreads, account.note_resident(loop, size, work / kThreads, true);
    send_back();
    taken += launched;
    account.note_launch(loop, size, launched, size > 1000 ? cluster_threads : 1,
                        dense_share * work);
  }
  Seconds transfer() {
    const Seconds time = launch + byte * static_cast<double>(bytes);
    return taken += time, time;
  }
  void send_back() {
    if (std::exchange(is_held, false)) account.note_send(bytes, transfer());
  }
  void run_step(int loops, Index size) {
    for (int k = 0; k < loops; ++k) run_loop(size);
    send_back();
    account.end_step();
  }
};

TEST(Account, LongStepsOfSmallLoopsGainAndLaterOnesBuyAtOnce) {
  Simulated program;
  program.run_step(1000, 10'000);
  EXPECT_LT(program.taken, program.on_workers / 10);
  program.run_loop(10'000);
  EXPECT_TRUE(program.is_held);
}

TEST(Account, StepsOfAnyLengthOnAnyLinkLoseLittleInTheEnd) {
  for (const Seconds byte : {0.2e-9, 1e-9, 80e-9}) {
    for (const int loops : {1, 3, 8, 12, 20, 30, 50, 100, 1000, 2000}) {
      Simulated program{.byte = byte};
      for (int step = 0; step < 200; ++step) program.run_step(loops, 10'000);
      const Seconds first_probe = byte * (1 << 20);
      EXPECT_LT(program.taken - first_probe, 1.05 * program.on_workers) << byte << " " << loops;
    }
  }
}

TEST(Account, ASlowFirstProbeDoesNotSetThePrice) {
  Simulated program{.bytes = 300'000'000, .probe_latency = 20e-3};
  program.run_step(5000, 1000);
  EXPECT_LT(program.taken, 4 * program.byte * static_cast<double>(program.bytes));
}

TEST(Account, ALoopWhoseTimeGoesToDenseRowsStaysOnAsManyThreadsOfWorkers) {
  Simulated program{.iteration = 60e-9, .cluster_threads = kThreads, .dense_share = 1};
  program.run_step(20, 8'000'000);
  EXPECT_EQ(program.taken, program.on_workers);
}

TEST(Account, ALargeLoopGoesToALargeClusterThoughItsBodyHasRunHere) {
  Simulated program{.iteration = 1e-6, .cluster_threads = 3200};
  for (int k = 0; k < 100; ++k) program.launch = k == 0 ? 0.5e-3 : 1e-3, program.run_loop(100);
  ASSERT_TRUE(program.is_held);
  const Seconds before = program.taken;
  program.run_loop(1'000'000'000);
  EXPECT_LT(program.taken - before, 0.5);
}

}  // namespace
}  // namespace tarn::resident
