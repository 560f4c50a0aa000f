// A Disk on a real file system.
#pragma once

#include "store/storage/disk.hpp"
#include "store/storage/stopwatch.hpp"

namespace tarn::storage {

class RealDisk : public Disk {
 public:
  // Fails once the folder or one of its files has been deleted or replaced. Syncs then fail too.
  virtual Status check_tenancy() = 0;
  // For other writes to the same disk, which then count toward longest_wait().
  virtual std::shared_ptr<Stopwatch> stopwatch() = 0;
};

// Makes the folder if it is missing, and locks it for as long as the Disk lives. kBusy if another
// Disk, in any process, has it.
Result<std::unique_ptr<RealDisk>> open_posix_disk(const std::string& folder);

// What origin() gives for a Disk in the folder, or Origin::kElsewhere if none has been opened
// there.
Origin origin_of(const std::string& folder);
// As Disk::holds_only_copies.
bool holds_only_copies(const std::string& folder, const std::string& prefix);

}  // namespace tarn::storage
