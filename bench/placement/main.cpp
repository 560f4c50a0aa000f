// Runs one case of the placement benchmark under TARN_POLICY, and prints a line for each
// measurement: a name, a tab, and seconds.
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <future>
#include <iostream>
#include <map>
#include <string>

#include "stalls.hpp"
#include "workload.hpp"

namespace placement {
namespace {

void print(const std::string& name, double seconds) {
  std::printf("%s\t%.6f\n", name.c_str(), seconds);
  std::fflush(stdout);
}

void skew(Workload& workload, Index seeds) {
  for (Index seed = 1; seed <= seeds; ++seed) {
    workload.set_seed(seed);
    for (const bool skewed : {true, false})
      print(skewed ? "skewed" : "even",
            workload.calls(workload.nightly_calls(),
                           {.reads = nightly::kLevels, .body_ns = 50'000, .skewed = skewed}));
  }
}

void writes(Workload& workload, Index seeds) {
  for (Index seed = 1; seed <= seeds; ++seed) {
    workload.set_seed(seed);
    for (const bool skewed : {true, false})
      print(skewed ? "skewed" : "even", workload.writes(16 * workload.nightly_calls(), skewed));
  }
}

void mix(Workload& workload, Index rounds) {
  for (Index round = 0; round < rounds; ++round) print("mix", workload.mix(1 << 17));
}

void chatty(Workload& workload, Index rounds) {
  for (Index round = 0; round < rounds; ++round)
    print(round == 0 ? "first" : "later", workload.scattered_reads(1'000'000));
}

void lookups(Workload& workload, Index seeds) {
  const Index count = 32 * workload.nightly_calls();
  for (Index seed = 1; seed <= seeds; ++seed) {
    workload.set_seed(seed);
    for (const bool skewed : {true, false}) {
      const std::string spread = skewed ? "skewed" : "even";
      print(spread + " shipped", workload.lookups(count, skewed, Lookups::kShipped));
      print(spread + " suspended", workload.lookups(count, skewed, Lookups::kSuspended));
      print(spread + " in order", workload.lookups(count, skewed, Lookups::kInOrder));
    }
  }
}

void plain(Workload& workload, Index rounds) {
  for (Index round = 0; round < rounds; ++round) print("loop", workload.plain_loop(1 << 21, 5000));
}

// Each caller makes its calls one after another. Its first are not counted, as they load blocks.
void single(Workload& workload, Index callers) {
  constexpr Index kCalls = 150;
  std::vector<std::future<std::vector<double>>> threads;
  threads.reserve(callers);
  for (Index caller = 0; caller < callers; ++caller) {
    threads.push_back(std::async(std::launch::async, [&workload, caller] {
      std::vector<double> times;
      times.reserve(kCalls);
      for (Index k = 0; k < kCalls; ++k)
        times.push_back(workload.single_call(
            caller * kCalls + k,
            {.reads = nightly::kLevels, .body_ns = 2'000'000, .skewed = true}));
      return std::vector(times.begin() + kCalls / 5, times.end());
    }));
  }
  std::vector<double> times;
  for (auto& thread : threads) std::ranges::copy(thread.get(), std::back_inserter(times));
  std::ranges::sort(times);
  print("median", times[times.size() / 2]);
  print("p99", times[times.size() * 99 / 100]);
}

// Each line of input describes a loop of calls.
void points(Workload& workload, Index seed) {
  workload.set_seed(seed);
  print("ready", 0);
  Index count = 0;
  Shape shape;
  while (std::cin >> count >> shape.argument_bytes >> shape.reads >> shape.body_ns >> shape.skewed)
    print("loop", workload.calls(count, shape));
}

// Short loops, one after another, for TARN_REPORT=2 to record while faults are made.
void steady(Workload& workload, Index seconds) {
  const Shape shape{.argument_bytes = 4 << 10, .reads = 64, .body_ns = 60'000, .passes = 32};
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(seconds);
  print("started", 0);
  while (std::chrono::steady_clock::now() < end) workload.reduce_calls(1 << 15, shape);
}

}  // namespace
}  // namespace placement

int main(int count, char** arguments) {
  using namespace placement;  // NOLINT(google-build-using-namespace)
  const std::map<std::string, void (*)(Workload&, Index)> cases{
      {"skew", skew},     {"writes", writes},   {"mix", mix},
      {"chatty", chatty}, {"plain", plain},     {"single", single},
      {"points", points}, {"lookups", lookups}, {"steady", steady}};
  const std::map<std::string, Stall> stalls{{"running-loops", Stall::kRunningLoops},
                                            {"elements", Stall::kElements},
                                            {"snapshots", Stall::kSnapshots},
                                            {"commits", Stall::kCommits}};
  if (count != 3 || !(cases.contains(arguments[1]) || stalls.contains(arguments[1])) ||
      std::atol(arguments[2]) < 1) {
    std::fputs("usage: bench-placement CASE AMOUNT. It is run by ./run bench placement\n", stderr);
    return 2;
  }
  try {
    if (stalls.contains(arguments[1])) {
      print(arguments[1], longest_stall(stalls.at(arguments[1]), std::atoi(arguments[2])));
      return 0;
    }
    Workload workload;
    cases.at(arguments[1])(workload, std::atol(arguments[2]));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "bench-placement: %s\n", error.what());
    return 1;
  }
}
