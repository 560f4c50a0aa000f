#include "process_state/ambient/own_files.hpp"

#include <cerrno>
#include <system_error>

namespace tarn::ambient {

bool is_disk_fault(int error) {
  return error == ENOSPC || error == EDQUOT || error == EFBIG || error == EIO || error == EROFS;
}

Status failed_disk(int error, bool is_doubtful) {
  Status status =
      fault(Code::kCannotSpill,
            "a node's disk failed its body's file: {}. It has written nothing. Keep that data in "
            "memory, or give the nodes more disk",
            std::generic_category().message(error == kDoubtfulFault ? EIO : error));
  if (is_doubtful || error == kDoubtfulFault) status.reason = Reason::kMustBeSerial;
  return status;
}

void OwnFileUses::note_unique(const char* path) {
  const std::lock_guard lock(mutex_);
  unique_.emplace(path);
}

bool OwnFileUses::forget_unique(const char* path) {
  const std::lock_guard lock(mutex_);
  return unique_.erase(path) > 0;
}

void OwnFileUses::note_shared() {
  const std::lock_guard lock(mutex_);
  has_shared_ = true;
}

bool OwnFileUses::may_share() const {
  const std::lock_guard lock(mutex_);
  return has_shared_ || !unique_.empty();
}

}  // namespace tarn::ambient
