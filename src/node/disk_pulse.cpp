#include "node/disk_pulse.hpp"

#include <fcntl.h>

#include <tuple>

#include "node/folder.hpp"

namespace tarn::node {
namespace {

constexpr int kTicksBetweenWrites = 8;

}  // namespace

DiskPulse::DiskPulse(Scheduler& loop, const os::Path& workers_folder)
    : loop_(loop), file_(workers_folder / fmt::format("{}0", kPulsePrefix)) {}

void DiskPulse::tick(const std::shared_ptr<storage::Stopwatch>& watch) {
  if (++ticks_ != kTicksBetweenWrites) return;
  loop_.offload(
      [file = file_, watch] {
        const storage::Stopwatch::Lap lap(*watch);
        // A disk that refuses has answered.
        if (const auto opened = os::open(file, O_WRONLY | O_CREAT | O_DSYNC); opened.ok())
          std::ignore = os::write_all(*opened, "\n");
      },
      [this] { ticks_ = 0; });
}

}  // namespace tarn::node
