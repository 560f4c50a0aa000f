// What changes when a cluster's nodes are said to be on several machines.
#include <gtest/gtest.h>

#include "faults/rig.hpp"
#include "support/scratch.hpp"

namespace tarn::faults {
namespace {

struct Exchanged {
  std::string lines;
  double halo_bytes = 0;
};

Exchanged run_nightly_on(int machines) {
  const testing::Scratch scratch;
  const Rig rig({.folder = scratch.path() / "rig", .nodes = 3, .machines = machines});
  testing::Command command =
      rig.command({testing::built("nightly"), "--lat", "256", "--lon", "320", "--cycles", "8"});
  command.environment["TARN_POLICY"] = "fetch";  // So that blocks are copied too.
  const testing::Outcome outcome = testing::run(command);
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  Exchanged exchanged{outcome.out};
  const nlohmann::json status = rig.status();
  for (const nlohmann::json& node : status.at("nodes"))
    exchanged.halo_bytes += node.at("bytes_sent").at("halos").get<double>();
  return exchanged;
}

TEST(Machines, SendEachOtherHalosAndBlocksEncoded) {
  const Exchanged one = run_nightly_on(1);
  const Exchanged three = run_nightly_on(3);
  EXPECT_EQ(three.lines, one.lines);
  EXPECT_GT(three.halo_bytes, 0);
  // They shrink to under half, but the last tenth of a second may go uncounted.
  EXPECT_LT(three.halo_bytes, 0.8 * one.halo_bytes);
}

}  // namespace
}  // namespace tarn::faults
