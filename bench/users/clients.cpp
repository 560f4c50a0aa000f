#include "clients.hpp"

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <csignal>
#include <numeric>
#include <random>
#include <sstream>
#include <tarn/tarn.hpp>
#include <thread>

#include "support/local_cluster.hpp"
#include "support/samples.hpp"

namespace tarn::testing {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;  // The same in every process.

constexpr Index kCounters = 8;
constexpr Index kCellsPerClient = 256;
constexpr Index kMostClients = 4096;
constexpr Index kStride = 1 << 17;  // Puts the counters in different blocks.
constexpr auto kInterval = 10ms;
constexpr int kNoCounter = -1;

std::atomic<bool> stopping = false;

double now_ms() {
  return std::chrono::duration<double, std::milli>(Clock::now().time_since_epoch()).count();
}

struct Record {
  double start_ms = 0;
  double taken_ms = 0;
  bool writes = false;
  int counter = kNoCounter;  // The one that it incremented,
  Index before = 0;          // from this value.
};

struct Latencies {
  Samples all;
  Samples reads;

  void add(const Record& record) {
    all.add(record.taken_ms);
    if (!record.writes) reads.add(record.taken_ms);
  }
};

class Client {
 public:
  explicit Client(int number) : number_(number), random_(number) {}

  void operate(Record& record) {
    record.writes = random_() % 2 == 0;
    random_() % 2 == 0 ? use_counter(record) : use_cell(record.writes);
  }

 private:
  void use_counter(Record& record) {
    const bool writes = record.writes;
    const auto counter = static_cast<int>(random_() % kCounters);
    const Index value = writes ? counters_(counter * kStride).fetch_add(1)
                               : static_cast<Index>(counters_(counter * kStride));
    if (value < least_.at(counter)) throw std::runtime_error("a counter went back");
    least_.at(counter) = writes ? value + 1 : value;
    if (!writes) return;
    record.counter = counter;
    record.before = value;
  }

  void use_cell(bool writes) {
    const auto row = static_cast<Index>(random_() % kCellsPerClient);
    if (writes) {
      cells_(row, number_) = ++written_.at(row);
    } else if (cells_(row, number_) != written_.at(row)) {
      throw std::runtime_error("a read missed the client's own write");
    }
  }

  Index number_;
  std::mt19937_64 random_;
  tarn::Array<Index, 1> counters_ = tarn::open<Index, 1>("users/counters");
  tarn::Array<Index, 2> cells_ = tarn::open<Index, 2>("users/cells");
  std::array<Index, kCounters> least_{};
  std::array<Index, kCellsPerClient> written_{};
};

void check_increments(std::vector<Index> befores, int counter) {
  std::vector<Index> expected(tarn::open<Index, 1>("users/counters")(counter * kStride));
  std::iota(expected.begin(), expected.end(), 0);
  std::ranges::sort(befores);
  if (befores != expected) throw std::runtime_error("an increment was lost, or applied twice");
}

}  // namespace

Command on_cluster(std::vector<std::string> arguments) {
  return {std::move(arguments), {{"TARN_CLUSTER", std::getenv("TARN_CLUSTER")}}};
}

void run_client(int number) {
  std::signal(SIGTERM, [](int) { stopping = true; });
  Client client(number);
  std::puts("ready");
  std::fflush(stdout);
  for (Clock::time_point due = Clock::now(); !stopping;) {
    Record record{.start_ms = now_ms()};
    client.operate(record);
    fmt::print("{:.3f} {:.3f} {:d} {} {}\n", record.start_ms, now_ms() - record.start_ms,
               record.writes, record.counter, record.before);
    due = std::max(due + kInterval, Clock::now() - 10 * kInterval);
    std::this_thread::sleep_until(due);
  }
}

Clients::Clients(int count) {
  tarn::create<Index>("users/counters", tarn::Domain{kCounters * kStride});
  // A block is a row, so each client's cells are spread over the cluster.
  tarn::create<Index>("users/cells", tarn::Domain{kCellsPerClient, kMostClients}.distributed(
                                         tarn::Distribution::block, {1, kMostClients}));
  for (int number = 0; number < count; ++number) {
    processes_.emplace_back(on_cluster({built("bench-users"), "--client", std::to_string(number)}));
  }
  for (const auto& process : processes_) {
    if (!eventually([&] { return !process.out().empty(); }))
      throw std::runtime_error("a client did not start: " + process.err());
  }
}

void Clients::begin_phase(std::string name) { phases_[now_ms()] = std::move(name); }

void Clients::finish() {
  phases_[now_ms()] = "";
  for (const auto& process : processes_) process.signal(SIGTERM);
  std::map<double, Latencies> latencies;
  std::array<std::vector<Index>, kCounters> befores;
  for (auto& process : processes_) {
    const Outcome outcome = process.wait();
    if (outcome.exit_code != 0) throw std::runtime_error("a client failed: " + outcome.err);
    std::istringstream lines(outcome.out.substr(outcome.out.find('\n')));
    for (Record one;
         lines >> one.start_ms >> one.taken_ms >> one.writes >> one.counter >> one.before;) {
      if (one.counter != kNoCounter) befores.at(one.counter).push_back(one.before);
      if (const auto next = phases_.upper_bound(one.start_ms); next != phases_.begin())
        latencies[std::prev(next)->first].add(one);
    }
  }
  fmt::print("{:<34}{:>8}{:>9}{:>9}{:>9}{:>9}{:>12}\n",
             fmt::format("{} clients", processes_.size()), "seconds", "ops/s", "p50 ms", "p99 ms",
             "most ms", "reads' p99");
  for (auto phase = phases_.begin(); !phase->second.empty(); ++phase) {
    auto& [taken, reads] = latencies[phase->first];
    const double seconds = (std::next(phase)->first - phase->first) / 1000;
    fmt::print("{:<34}{:>8.1f}{:>9.0f}{:>9.2f}{:>9.2f}{:>9.0f}{:>12.2f}\n", phase->second, seconds,
               static_cast<double>(taken.count()) / seconds, taken.percentile(50),
               taken.percentile(99), taken.percentile(100), reads.percentile(99));
  }
  for (int counter = 0; counter < kCounters; ++counter)
    check_increments(std::move(befores.at(counter)), counter);
  std::puts("no client had an error or a wrong answer, and every increment counted once");
}

}  // namespace tarn::testing
