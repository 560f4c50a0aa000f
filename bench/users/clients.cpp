#include "clients.hpp"

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <csignal>
#include <iterator>
#include <numeric>
#include <random>
#include <sstream>
#include <tarn/tarn.hpp>
#include <thread>

#include "crowd.hpp"
#include "support/samples.hpp"

namespace tarn::testing {
namespace {

using Clock = std::chrono::steady_clock;  // The same in every process.

constexpr Index kCounters = 8;
constexpr Index kCellsPerClient = 256;
constexpr Index kMostClients = 4096;
constexpr Index kStride = 1 << 17;  // Puts the counters in different blocks.
constexpr Index kTableElements = 1 << 17;
constexpr int kClientsForEachWithLoops = 10;
constexpr double kMsBetweenElements = 200;
constexpr double kMsBetweenLoops = 1000;
constexpr int kNoCounter = -1;

std::atomic<bool> stopping = false;

double now_ms() {
  return std::chrono::duration<double, std::milli>(Clock::now().time_since_epoch()).count();
}

struct Record {
  double start_ms = 0;
  double taken_ms = 0;
  char kind = 'r';           // A read, a write or a loop.
  int counter = kNoCounter;  // The one that it incremented,
  Index before = 0;          // from this value.
};

class Client {
 public:
  explicit Client(int number) : number_(number), random_(number) {}

  double gap_ms() {
    return std::exponential_distribution(1.0)(random_) *
           (has_loops() ? kMsBetweenLoops : kMsBetweenElements);
  }

  void operate(Record& record) {
    record.kind = has_loops() ? 'l' : "rw"[random_() % 2];
    if (has_loops()) return run_loop();
    random_() % 2 == 0 ? use_counter(record) : use_cell(record.kind == 'w');
  }

 private:
  bool has_loops() const { return number_ % kClientsForEachWithLoops == 0; }

  void run_loop() const {
    const auto table = table_;
    if (tarn::reduce(table.domain(), tarn::sum, [=](Index k) -> Index { return table(k); }) !=
        kTableElements)
      throw std::runtime_error("a small loop was wrong");
  }

  void use_counter(Record& record) {
    const bool writes = record.kind == 'w';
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
  tarn::Array<Index, 1> table_ = tarn::open<Index, 1>("users/table");
  std::array<Index, kCounters> least_{};
  std::array<Index, kCellsPerClient> written_{};
};

void check_increments(std::vector<Index> befores, Index counted) {
  std::vector<Index> expected(counted);
  std::iota(expected.begin(), expected.end(), 0);
  std::ranges::sort(befores);
  if (befores != expected) throw std::runtime_error("an increment was lost, or applied twice");
}

}  // namespace

void run_client(int number) {
  std::signal(SIGTERM, [](int) { stopping = true; });
  Client client(number);
  Record unrecorded;
  if (number % kClientsForEachWithLoops == 0)
    client.operate(unrecorded);  // It sends the executable.
  std::puts("ready");
  std::fflush(stdout);
  for (double due_ms = now_ms() + client.gap_ms();; due_ms += client.gap_ms()) {
    std::this_thread::sleep_for(std::chrono::duration<double, std::milli>(due_ms - now_ms()));
    if (stopping) return;
    Record record{.start_ms = due_ms};
    client.operate(record);
    fmt::print("{:.3f} {:.3f} {} {} {}\n", due_ms, now_ms() - due_ms, record.kind, record.counter,
               record.before);
  }
}

void create_clients_arrays() {
  tarn::create<Index>("users/counters", tarn::Domain{kCounters * kStride});
  // A block is a row, so each client's cells are spread over the cluster.
  tarn::create<Index>("users/cells", tarn::Domain{kCellsPerClient, kMostClients}.distributed(
                                         tarn::Distribution::block, {1, kMostClients}));
  const auto table = tarn::create<Index>(
      "users/table",
      tarn::Domain{kTableElements}.distributed(tarn::Distribution::block_cyclic, {2048}));
  tarn::forall(table.domain(), [=](Index k) { table(k) = 1; });
  for (const char* name : {"users/counters", "users/cells", "users/table"})
    tarn::share(name, tarn::kEverybody, tarn::Right::write);
}

void print_counters() {
  const auto counters = tarn::open<Index, 1>("users/counters");
  for (Index counter = 0; counter < kCounters; ++counter)
    fmt::print("{}\n", Index{counters(counter * kStride)});
}

Command Clients::command_with(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), built("bench-users"));
  return {std::move(arguments), environment_};
}

Clients::Clients(const std::string& cluster_file, int count,
                 std::map<std::string, std::string> environment, const KeyFor& key_for)
    : environment_(std::move(environment)) {
  environment_["TARN_CLUSTER"] = cluster_file;
  succeeded(run(command_with({"--role", "create"})));
  for (int number = 0; number < count; ++number) {
    Command command = command_with({"--client", std::to_string(number)});
    if (key_for) command.environment["TARN_CLUSTER"] = key_for(number);
    processes_.emplace_back(command);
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
  std::map<double, std::map<char, Samples>> latencies;
  std::array<std::vector<Index>, kCounters> befores;
  for (auto& process : processes_) {
    const Outcome outcome = process.wait();
    if (outcome.exit_code != 0) throw std::runtime_error("a client failed: " + outcome.err);
    std::istringstream lines(outcome.out.substr(outcome.out.find('\n')));
    for (Record one;
         lines >> one.start_ms >> one.taken_ms >> one.kind >> one.counter >> one.before;) {
      if (one.counter != kNoCounter) befores.at(one.counter).push_back(one.before);
      if (const auto next = phases_.upper_bound(one.start_ms); next != phases_.begin())
        latencies[std::prev(next)->first][one.kind].add(one.taken_ms);
    }
  }
  fmt::print("{:<34}{:>8}{:>9}{:>18}{:>18}{:>18}\n",
             fmt::format("{} clients: p50, p99, most ms", processes_.size()), "seconds", "calls/s",
             "reads", "writes", "small loops");
  for (auto phase = phases_.begin(); !phase->second.empty(); ++phase) {
    const double seconds = (std::next(phase)->first - phase->first) / 1000;
    std::string cells;
    double calls = 0;
    for (const char kind : {'r', 'w', 'l'}) {
      Samples& taken = latencies[phase->first][kind];
      calls += static_cast<double>(taken.count());
      cells += fmt::format(" {:>17}", fmt::format("{:.1f}, {:.0f}, {:.0f}", taken.percentile(50),
                                                  taken.percentile(99), taken.percentile(100)));
    }
    fmt::print("{:<34}{:>8.1f}{:>9.0f}{}\n", phase->second, seconds, calls / seconds, cells);
  }
  std::istringstream counters(succeeded(run(command_with({"--role", "count"}))).out);
  for (std::vector<Index>& seen : befores)
    check_increments(std::move(seen), *std::istream_iterator<Index>(counters));
  std::puts("no client had an error or a wrong answer, and every increment counted once");
}

}  // namespace tarn::testing
