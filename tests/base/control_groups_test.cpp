#include "base/os/control_groups.hpp"

#include <gtest/gtest.h>

#include "support/scratch.hpp"

namespace tarn::os {
namespace {

class ControlGroups : public ::testing::Test {
 protected:
  void write(const Path& file, const std::string& text) const {
    std::filesystem::create_directories((root / file).parent_path());
    testing::write_text(root / file, text);
  }

  testing::Scratch scratch;
  const Path root = scratch.path();
};

TEST_F(ControlGroups, TheLeastLimitOfAGroupAndItsParentsApplies) {
  write("proc/self/cgroup", "0::/slurm/job/step\n");
  write("sys/fs/cgroup/slurm/job/step/cpu.max", "max 100000\n");
  write("sys/fs/cgroup/slurm/job/step/memory.max", "max\n");
  EXPECT_FALSE(processor_quota(root));
  EXPECT_FALSE(memory_limit(root));

  write("sys/fs/cgroup/slurm/cpu.max", "800000 100000\n");
  write("sys/fs/cgroup/slurm/job/cpu.max", "50000 100000\n");
  write("sys/fs/cgroup/slurm/memory.max", "4096\n");
  write("sys/fs/cgroup/slurm/job/memory.max", "8192\n");
  const ProcessorQuota quota = processor_quota(root).value_or(ProcessorQuota{});
  EXPECT_EQ(quota.cores, 0.5);
  EXPECT_EQ(quota.group, root / "sys/fs/cgroup/slurm/job");
  EXPECT_EQ(memory_limit(root), 4096);
}

TEST_F(ControlGroups, AQuotaOfVersionOneIsFound) {
  write("proc/self/cgroup", "3:cpuset:/other\n2:cpu,cpuacct:/job\n0::/\n");
  for (const auto& [group, quota] : {std::pair("", "-1"), {"job", "150000"}, {"other", "1000"}}) {
    write(Path("sys/fs/cgroup/cpu") / group / "cpu.cfs_quota_us", quota);
    write(Path("sys/fs/cgroup/cpu") / group / "cpu.cfs_period_us", "100000");
  }
  EXPECT_EQ(processor_quota(root).value_or(ProcessorQuota{}).cores, 1.5);
}

TEST_F(ControlGroups, AMemoryLimitOfVersionOneIsFound) {
  write("proc/self/cgroup", "4:memory:/slurm/job/step\n3:cpuset:/other\n0::/\n");
  for (const char* group : {"", "slurm", "slurm/job", "slurm/job/step"})
    write(Path("sys/fs/cgroup/memory") / group / "memory.limit_in_bytes", "9223372036854771712\n");
  write("sys/fs/cgroup/memory/other/memory.limit_in_bytes", "4096\n");
  EXPECT_FALSE(memory_limit(root));

  write("sys/fs/cgroup/memory/slurm/job/memory.limit_in_bytes", "8192\n");
  EXPECT_EQ(memory_limit(root), 8192);
}

}  // namespace
}  // namespace tarn::os
