// Python programs run steps, saves, appends and graphs on the same arrays, amid every kind of
// fault.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <csignal>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>

#include "faults/nemesis.hpp"
#include "faults/record/verdict.hpp"
#include "support/scratch.hpp"

namespace tarn::faults {
namespace {

testing::Command rival(const Rig& rig, std::optional<int> number = {}) {
  std::vector<std::string> words{TARN_PYTHON, "-B", TARN_RIVAL};
  if (number) words.push_back(std::to_string(*number));
  testing::Command command = rig.command(words);
  command.environment["PYTHONPATH"] = TARN_PYTHON_PATH;
  return command;
}

// One whose outcome was unknown ends when it has been settled.
history::Operation operation_in(const nlohmann::json& line) {
  history::Operation operation{line["label"], line["began"], line["ended"],
                               line["done"] ? history::Outcome::kDone : history::Outcome::kFailed};
  for (const nlohmann::json& one : line["accesses"])
    operation.accesses.push_back({one[0], one[1], one[2]});
  return operation;
}

history::History history_in(const std::string& lines, const Record& record) {
  history::History history;
  for (const auto text : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
    const nlohmann::json line = nlohmann::json::parse(text);
    Attempt attempt{.operation = history.emplace_back(operation_in(line)), .error = line["error"]};
    attempt.operation.ended = line["thrown"];
    if (line["unknown"]) attempt.operation.outcome = history::Outcome::kUnknown;
    EXPECT_TRUE(attempt.error.empty() || is_due_to_outage(record, attempt)) << text;
  }
  return history;
}

bool has_each_kind_succeeded(const std::deque<testing::Process>& rivals) {
  constexpr std::size_t kKinds = 7;
  std::set<std::string> kinds;
  for (const testing::Process& one : rivals) {
    const std::string lines = one.out();
    for (const auto text : absl::StrSplit(lines, '\n')) {
      const auto line = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
      if (line.is_object() && line["done"]) kinds.insert(line["label"]);
    }
  }
  return kinds.size() == kKinds;
}

TEST(PythonRivals, AreStrictlySerializableAmidFaultsOfEveryKind) {
  const testing::Scratch scratch;
  Rig rig({.folder = scratch.path() / "rig", .nodes = 4});
  const testing::Outcome made = testing::run(rival(rig));
  ASSERT_EQ(made.exit_code, 0) << made;
  std::deque<testing::Process> rivals;
  for (int number = 0; number < 3; ++number) rivals.emplace_back(rival(rig, number));
  ASSERT_TRUE(
      testing::eventually([&] { return has_each_kind_succeeded(rivals); }, std::chrono::minutes(4)))
      << rivals.front().err();
  Nemesis nemesis(rig, [](const std::string& line) { std::cout << line << std::endl; });
  for (int round = 0; round < Nemesis::kRoundsPerDeck; ++round) nemesis.run_round();

  std::string lines;
  const auto collect = [&](const testing::Outcome& outcome) {
    EXPECT_EQ(outcome.exit_code, 0) << outcome.err;
    lines += outcome.out;
  };
  for (const testing::Process& one : rivals) one.signal(SIGTERM);
  for (testing::Process& one : rivals) collect(one.wait());
  const testing::Outcome verdict = rig.finish();
  EXPECT_EQ(verdict.exit_code, 0) << verdict;
  collect(testing::run(rival(rig)));
  const history::History history = history_in(lines, read_record(rig.record_folder()));
  std::cout << std::ranges::count(history, history::Outcome::kDone, &history::Operation::outcome)
            << " of " << history.size() << " operations took effect\n";
  EXPECT_EQ(history.back().outcome, history::Outcome::kDone);
  EXPECT_EQ(history::find_violation(history).value_or(""), "");
}

}  // namespace
}  // namespace tarn::faults
