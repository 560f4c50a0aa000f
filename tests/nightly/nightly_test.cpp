// The nightly run prints the reference's lines, whatever the policy and whatever dies.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <regex>
#include <thread>

#include "support/local_cluster.hpp"

namespace tarn::testing {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

struct Size {
  const char* name;
  int nodes;
  int lat;
  int lon;
  int cycles = 4;
  int sweeps = 20;
  int seed = 1;
};

void PrintTo(const Size& size, std::ostream* stream) { *stream << size.name; }

std::string reference_lines(const Size& size) {
  Command command{{built("nightly-reference")}};
  for (const int number : {size.lat, size.lon, size.cycles, size.sweeps, size.seed})
    command.arguments.push_back(std::to_string(number));
  const Outcome outcome = run(command);
  EXPECT_EQ(std::ranges::count(outcome.out, '\n'), size.cycles) << outcome;
  return outcome.out;
}

Command nightly(const LocalCluster& cluster, const Size& size) {
  return cluster.command({built("nightly"), "--lat", std::to_string(size.lat), "--lon",
                          std::to_string(size.lon), "--cycles", std::to_string(size.cycles),
                          "--sweeps", std::to_string(size.sweeps), "--seed",
                          std::to_string(size.seed)});
}

void expect_lines(const Outcome& outcome, const std::string& lines) {
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  EXPECT_EQ(outcome.out, lines);
  EXPECT_THAT(outcome.err, ContainsRegex("\nseconds=[0-9.]+\n$"));
}

void await_first_line(const Process& program) {
  for (int tries = 0; tries < 60'000 && program.out().empty(); ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
}

class Sizes : public ::testing::TestWithParam<Size> {};

TEST_P(Sizes, MatchTheReferenceUnderEveryPolicy) {
  const std::string lines = reference_lines(GetParam());
  const LocalCluster cluster(GetParam().nodes);
  for (const char* policy : {"adaptive", "ship", "fetch", "random"}) {
    SCOPED_TRACE(policy);
    Command command = nightly(cluster, GetParam());
    command.environment["TARN_POLICY"] = policy;
    expect_lines(run(command), lines);
  }
}

INSTANTIATE_TEST_SUITE_P(, Sizes,
                         ::testing::Values(Size{"tiny", 3, 256, 320}, Size{"small", 4, 512, 640},
                                           Size{"unlisted", 7, 768, 320, 3, 13, 90210}));

constexpr Size kLong{"long", 5, 256, 320, 12, 7, 5};

TEST(Nightly, OutlivesANode) {
  const std::string lines = reference_lines(kLong);
  const LocalCluster cluster(kLong.nodes);
  Process program(nightly(cluster, kLong));
  await_first_line(program);
  cluster.kill(1);
  EXPECT_NE(program.out(), lines) << "the run ended before the node did";
  expect_lines(program.wait(), lines);
}

// Each node's share of the field is over three times its memory.
constexpr Size kBeyondMemory{"beyond", 4, 1024, 1600, 1, 2, 3};
const std::vector<std::string> kSmallMemory{"--memory", "32M", "--threads", "2"};

// How often the loop that counts the hits, which is the lookups', went over the disks.
int sweeps_of_lookups(const std::string& report) {
  std::smatch match;
  const std::string rest = report.substr(report.find("nightly/hits"));
  return std::regex_search(rest, match, std::regex("(\\d+) sweeps")) ? std::stoi(match[1]) : -1;
}

// The program must have TARN_REPORT=2.
void await_lookups(const Process& program) {
  for (int tries = 0; tries < 60'000 && program.err().find("stencil at") == std::string::npos;
       ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  std::this_thread::sleep_for(std::chrono::milliseconds(150));
}

// One sweep for each of a lookup's two reads, and one for its write, if none is begun early.
TEST(Nightly, LooksUpDataOnDiskInThreeSweeps) {
  const LocalCluster cluster(kBeyondMemory.nodes, kSmallMemory);
  Command command = nightly(cluster, kBeyondMemory);
  command.environment["TARN_REPORT"] = "1";
  command.environment["TARN_LOTS"] = "never";
  const Outcome outcome = run(command);
  EXPECT_EQ(outcome.out, reference_lines(kBeyondMemory)) << outcome;
  EXPECT_EQ(sweeps_of_lookups(outcome.err), 3) << outcome;
}

// The lines include a checksum of the hits, which shows any that counted twice.
TEST(Nightly, OutlivesANodeInTheMiddleOfLookupsThatHaveSpilled) {
  const LocalCluster cluster(kBeyondMemory.nodes, kSmallMemory);
  Command command = nightly(cluster, kBeyondMemory);
  command.environment["TARN_REPORT"] = "2";
  Process program(command);
  await_lookups(program);
  cluster.kill(1);
  const std::string by_then = program.err();
  EXPECT_THAT(by_then.substr(by_then.find("stencil at")), ::testing::Not(HasSubstr("forall at")))
      << "the lookups ended before the node did";
  const Outcome outcome = program.wait();
  EXPECT_EQ(outcome.out, reference_lines(kBeyondMemory)) << outcome;
}

// The two above, at a size that suits AddressSanitizer.
TEST(Nightly, OfASmallFieldSpillsItsLookupsAndOutlivesANode) {
  constexpr Size kSize{"spilling", 3, 256, 640, 1, 1, 3};
  const LocalCluster cluster(kSize.nodes, {"--memory", "16M"});
  Command command = nightly(cluster, kSize);
  command.environment["TARN_REPORT"] = "2";
  Process program(command);
  await_lookups(program);
  cluster.kill(1);
  const Outcome outcome = program.wait();
  ASSERT_EQ(outcome.out, reference_lines(kSize)) << outcome;
  EXPECT_GT(sweeps_of_lookups(outcome.err), 0) << outcome;
}

TEST(Nightly, ResumesAfterItsCallerIsKilled) {
  const std::string lines = reference_lines(kLong);
  const LocalCluster cluster(kLong.nodes);
  Process first(nightly(cluster, kLong));
  await_first_line(first);
  first.signal(SIGKILL);
  const Outcome killed = first.wait();
  ASSERT_EQ(killed.exit_code, 128 + SIGKILL) << killed;
  EXPECT_THAT(lines, ::testing::StartsWith(killed.out));

  Command resume = nightly(cluster, kLong);
  resume.arguments.emplace_back("--resume");
  expect_lines(run(resume), lines);
  expect_lines(run(resume), lines);  // Now with nothing left to do.

  resume.arguments.insert(resume.arguments.end(), {"--seed", "6"});
  const Outcome refused = run(resume);
  EXPECT_EQ(refused.exit_code, 1);
  EXPECT_THAT(refused.err, HasSubstr("had other options"));
}

// The time zones are a day apart, and their nights began about 12 hours ago.
TEST(Nightly, WithOneCommandResumesTonightsRunAndNoOther) {
  const std::string lines = reference_lines(kLong);
  const LocalCluster cluster(kLong.nodes);
  const std::int64_t hour = std::time(nullptr) / 3600 % 24;
  const auto in_zone = [&](const char* zone) {
    Command command = nightly(cluster, kLong);
    command.arguments.insert(command.arguments.end(),
                             {"--daily", (hour < 10 ? "0" : "") + std::to_string(hour) + ":00"});
    command.environment["TZ"] = zone;
    return command;
  };
  const Command yesterday = in_zone("WEST+12");
  const Command tonight = in_zone("EAST-12");
  expect_lines(run(yesterday), lines);

  Process first(tonight);
  await_first_line(first);
  first.signal(SIGKILL);
  ASSERT_EQ(first.wait().exit_code, 128 + SIGKILL) << "it has taken yesterday's lines";
  const Outcome resumed = run(tonight);
  expect_lines(resumed, lines);
  EXPECT_THAT(resumed.err, ContainsRegex("steps=[1-9]"));
  EXPECT_THAT(resumed.err, ::testing::Not(HasSubstr("steps=" + std::to_string(2 * kLong.cycles))));

  const Outcome late = run(yesterday);
  EXPECT_EQ(late.exit_code, 1);
  EXPECT_THAT(late.err, HasSubstr("has begun"));
}

}  // namespace
}  // namespace tarn::testing
