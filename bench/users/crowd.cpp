#include "crowd.hpp"

#include <fmt/format.h>

#include <csignal>

#include "support/samples.hpp"

namespace tarn::testing {
namespace {

constexpr std::chrono::hours kLongestRun(1);

void check_lines(const std::string& printed, const std::string& right) {
  if (printed != right) throw std::runtime_error("a nightly run gave wrong lines:\n" + printed);
}

}  // namespace

Outcome succeeded(Outcome outcome) {
  if (outcome.exit_code != 0) throw std::runtime_error(outcome.err);
  return outcome;
}

Command nightly_of(const LocalCluster& cluster, const std::string& user, NightlySize size) {
  return {{built("nightly"), "--lat", std::to_string(size.lat), "--lon", std::to_string(size.lon),
           "--cycles", std::to_string(size.cycles), "--name", user.empty() ? "nightly" : user},
          {{"TARN_CLUSTER", user.empty() ? cluster.config() : cluster.issue_key(user)}}};
}

Command reserved(Command command) {
  command.environment["TARN_CLASS"] = "reserved";
  return command;
}

std::string reference_lines(NightlySize size) {
  return succeeded(run({{built("nightly-reference"), std::to_string(size.lat),
                         std::to_string(size.lon), std::to_string(size.cycles), "20", "1"}}))
      .out;
}

double seconds_of(const Command& command, const std::string& lines) {
  Outcome outcome;
  const double taken = milliseconds_of([&] { outcome = Process(command).wait(kLongestRun); });
  check_lines(succeeded(outcome).out, lines);
  return taken / 1000;
}

Crowd::Crowd(const LocalCluster& cluster, int count, int cycles) : cycles_(cycles) {
  for (int number = 0; number < count; ++number) {
    Command command =
        nightly_of(cluster, fmt::format("user{}", number), {kSmallRun.lat, kSmallRun.lon, cycles});
    command.environment["TARN_WAIT"] = "600";
    programs_.emplace_back(command);
  }
}

void Crowd::finish() {
  const std::string lines = reference_lines({kSmallRun.lat, kSmallRun.lon, cycles_});
  for (Process& program : programs_) check_lines(succeeded(program.wait(kLongestRun)).out, lines);
}

std::size_t Crowd::stop() {
  for (const Process& program : programs_) program.signal(SIGKILL);
  std::vector<std::string> printed;
  int most = 0;
  std::size_t all = 0;
  for (Process& program : programs_) {
    const Outcome outcome = program.wait();
    printed.push_back((outcome.exit_code == 128 + SIGKILL ? outcome : succeeded(outcome)).out);
    const auto cycles = static_cast<int>(std::ranges::count(outcome.out, '\n'));
    most = std::max(most, cycles);
    all += cycles;
  }
  const std::string lines = most > 0 ? reference_lines({kSmallRun.lat, kSmallRun.lon, most}) : "";
  for (const std::string& own : printed) check_lines(own, lines.substr(0, own.size()));
  return all;
}

}  // namespace tarn::testing
