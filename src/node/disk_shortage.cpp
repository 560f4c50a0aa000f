#include "node/disk_shortage.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <memory>

#include "node/folder.hpp"

namespace tarn::node {
namespace {

constexpr Duration kShortageLasts = std::chrono::seconds(30);
constexpr off_t kTriedBytes = off_t{64} << 20;  // More than a spill takes at a time.

Status try_to_take_room(const os::Path& path) {
  const auto file = os::open(path, O_RDWR | O_CREAT);
  if (!file.ok()) return file.status();
  ::unlink(path.c_str());
  int error = EINTR;
  while (error == EINTR) error = ::posix_fallocate(file->get(), 0, kTriedBytes);
  return error == 0 ? Status{} : os::system_fault(error, "take room");
}

}  // namespace

DiskShortage::DiskShortage(Scheduler& loop, const os::Path& workers_folder)
    : loop_(loop), file_(workers_folder / fmt::format("{}1", kPulsePrefix)) {}

void DiskShortage::note() { recent_until_ = loop_.now() + kShortageLasts; }

void DiskShortage::check(Task then) {
  waiting_.push_back(std::move(then));
  if (waiting_.size() > 1) return;
  const auto outcome = std::make_shared<Status>();
  loop_.offload([file = file_, outcome] { *outcome = try_to_take_room(file); },
                [this, outcome] {
                  if (outcome->code == Code::kNoSpace) note();
                  for (Task& task : std::exchange(waiting_, {})) task();
                });
}

}  // namespace tarn::node
