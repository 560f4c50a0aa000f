// The part of Supervisor that holds workers' files to their users' quotas, and to their classes.
#include <spdlog/spdlog.h>

#include "node/supervisor.hpp"

namespace tarn::node {
namespace {

constexpr Duration kTimeForHigherSave = std::chrono::seconds(20);

}  // namespace

std::map<std::string, std::uint64_t> Supervisor::files() const {
  std::map<std::string, std::uint64_t> bytes;
  for (const auto& [program, worker] : workers_) bytes[worker->owner.user] += worker->file_bytes;
  return bytes;
}

bool Supervisor::take_disk_below(ProgramClass program_class,
                                 const std::set<std::string>& uploaders) {
  disk_kept_for_[program_class] = loop_.now() + kTimeForHigherSave;
  std::vector<WorkerHandle> lower = all();
  std::erase_if(lower, [&](const WorkerHandle& worker) {
    const bool may_upload = uploaders.contains(worker->owner.user) && !worker->is_idle();
    return worker->demand.program_class >= program_class ||
           (worker->file_bytes <= blocks::Leftovers::kHarmlessBytes && !may_upload);
  });
  for (const WorkerHandle& worker : lower) give_way(worker);
  return !lower.empty();
}

// That is not its program's failure, so the step keeps trying until the disk is no longer kept.
void Supervisor::give_way(const WorkerHandle& worker) {
  const Status reason =
      no_worker(*worker, "was stopped, as the disk is full and a higher class needs its room");
  spdlog::warn("{}", reason.message);
  end(worker, reason);
}

// Only one that has grown is to blame.
void Supervisor::note_files(const WorkerHandle& worker, std::uint64_t bytes) {
  if (std::exchange(worker->file_bytes, bytes) >= bytes ||
      bytes <= blocks::Leftovers::kHarmlessBytes)
    return;
  for (const auto& [higher, until] : disk_kept_for_)
    if (higher > worker->demand.program_class && loop_.now() < until) return give_way(worker);
  allowances_.admit(worker->owner.user, 0, [this, worker](const Status& fits) {
    if (fits.code == Code::kLimit && is_current(worker))
      end_as_own_failure(worker, "was stopped, as " + fits.message);
  });
}

}  // namespace tarn::node
