#include <gmock/gmock.h>

#include <thread>

#include "backup/job.hpp"
#include "base/layout/layout.hpp"
#include "cli/backup/instant.hpp"
#include "cli/backup/shelf.hpp"
#include "support/local_cluster.hpp"

namespace tarn::backup {
namespace {

using namespace std::chrono_literals;

class BackupJob : public ::testing::Test {
 protected:
  std::string run_bank(const std::string& role) const {
    const auto outcome = testing::run(cluster.command({testing::built("backup-bank"), role}));
    EXPECT_EQ(outcome.exit_code, 0) << outcome;
    return outcome.out;
  }

  const testing::Scratch scratch;
  const testing::LocalCluster cluster;
  const std::unique_ptr<cli::Crew> crew =
      std::move(*cli::Crew::open(cluster.config(), scratch.path()));
};

// Few backups meet a step that is saved just before or after their snapshot, so this takes many.
TEST_F(BackupJob, AnInstantHasTheNamesOfJustTheStepsThatItHolds) {
  run_bank("create");
  const testing::Process job(cluster.command({testing::built("backup-bank"), "transfer"}));
  ASSERT_TRUE(testing::eventually([&] { return !job.out().empty(); }));
  for (int round = 0; round < 200; ++round) {
    const Result<cli::Instant> instant = cli::take_instant(*crew);
    ASSERT_EQ(instant.status().message, "");
    const auto counts =
        std::ranges::find(instant->contents.arrays, "counts", &catalog::ArrayInfo::name);
    const GroupId group = layout::Layout(counts->layout).group_of(0);
    const auto read = crew->store().ask<std::vector<blocks::BlockContents>>(
        &store::Client::read, group, instant->snapshot.index.at(group), counts->id,
        std::vector<blocks::BlockWanted>(1));
    ASSERT_EQ(read.status().message, "");
    ASSERT_FALSE(read->front().patch.values.empty());
    std::size_t steps = 0;
    const auto records = instant->contents.jobs.records.value_or(catalog::JobRecords{});
    for (const auto& [key, ledger] : records.jobs) steps += ledger.steps.size();
    ASSERT_EQ(read->front().patch.values.back(), steps) << round;
  }
}

// As when a node wakes from a pause after the restore has ended.
TEST_F(BackupJob, ALateLoadUndoesNoWrite) {
  run_bank("create");
  run_bank("resume");
  ASSERT_EQ(cluster.tarn({"backup", scratch.path()}).exit_code, 0);
  ASSERT_EQ(run_bank("resume"), "10\n");
  const Result<Manifest> manifest = cli::read_manifest(*crew, 1);
  std::map<ArrayId, order::Load::Target> targets;
  for (const catalog::ArrayInfo& array : manifest->contents.arrays)
    targets[array.id] = {array.id, array.type, array.layout};
  for (const auto& [group, index] : manifest->indices)
    EXPECT_TRUE(crew->run(order::Load{index, 0, 1, wire::encode_flat(targets)}).ok());
  EXPECT_EQ(run_bank("resume"), "20\n");
}

TEST_F(BackupJob, RestsWhileItGivesWayAndStopsOnceAbandoned) {
  Signals signals{.gives_way = true};
  const Time began = crew->loop().now();
  Job job({crew->loop(), crew->store().client()}, std::move(*Folder::open(scratch.path(), 0)),
          signals);
  std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(job.note_progress(1, 2).ok());
  EXPECT_GE(crew->loop().now() - began, 200ms);
  signals.is_abandoned = true;
  EXPECT_FALSE(job.note_progress(2, 2).ok());
}

}  // namespace
}  // namespace tarn::backup
