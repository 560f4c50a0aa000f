// Arrays are copied, tagged, removed and undeleted beside a writer, while copiers and nodes die,
// and groups split and move.
#include <gmock/gmock.h>

#include <csignal>
#include <iostream>
#include <sstream>

#include "faults/nemesis.hpp"
#include "support/scratch.hpp"

namespace tarn::faults {
namespace {

class Copying : public ::testing::Test {
 protected:
  testing::Command command(const std::string& role) {
    return rig.command({testing::built("fault-copier"), role, std::to_string(++started)});
  }

  void expect_progress() {
    for (const testing::Process* caller : {&*writer, &*copier}) {
      const std::size_t before = caller->out().size();
      const auto gets_on = [&] {
        return caller->out().size() > before || !testing::is_running(caller->pid());
      };
      ASSERT_TRUE(testing::eventually(gets_on, std::chrono::minutes(4))) << caller->err();
      ASSERT_TRUE(testing::is_running(caller->pid())) << caller->err();
    }
  }

  void replace_copier() {
    copier->signal(SIGKILL);
    const testing::Outcome outcome = copier->wait();
    EXPECT_THAT(outcome.err, ::testing::Not(::testing::HasSubstr("broken")));
    told += outcome.out;
    copier.emplace(command("copy"));
  }

  const testing::Scratch scratch;
  Rig rig{{.folder = scratch.path() / "rig", .nodes = 3}};
  std::optional<testing::Process> writer;
  std::optional<testing::Process> copier;
  int started = 0;
  std::string told;  // By the copiers that have ended.
};

TEST_F(Copying, SharedBlobsAreNeitherFreedEarlyNorLeaked) {
  ASSERT_EQ(testing::run(command("create")).exit_code, 0);
  writer.emplace(command("transfer"));
  copier.emplace(command("copy"));
  Nemesis nemesis(rig, [](const std::string& line) { std::cout << line << std::endl; });
  for (int round = 0; round < 2; ++round) {
    ASSERT_NO_FATAL_FAILURE(expect_progress());
    round == 0 ? nemesis.grow_by(3) : nemesis.run_change();
    replace_copier();
  }
  ASSERT_NO_FATAL_FAILURE(expect_progress());
  for (testing::Process* caller : {&*writer, &*copier}) {
    caller->signal(SIGTERM);
    const testing::Outcome outcome = caller->wait();
    EXPECT_EQ(outcome.exit_code, 0) << outcome.err;
  }
  const testing::Outcome verdict = rig.finish();
  EXPECT_EQ(verdict.exit_code, 0) << verdict;

  const testing::Outcome audit = testing::run(command("audit"));
  ASSERT_EQ(audit.exit_code, 0) << audit.err;
  std::istringstream tags(told);
  for (std::string tag; std::getline(tags, tag);)
    EXPECT_THAT(audit.out, ::testing::HasSubstr(tag + "\n"));
  rig.await_status("free every blob", [](const nlohmann::json& status) {
    return std::ranges::all_of(status.at("nodes"), [](const nlohmann::json& node) {
      return node.value("blobs_held", 1) == 0;
    });
  });
}

}  // namespace
}  // namespace tarn::faults
