// A Disk on a real file system.
#pragma once

#include "store/storage/disk.hpp"

namespace tarn::storage {

// Makes the folder if it is missing, and locks it for as long as the Disk lives. kBusy if another
// Disk, in any process, has it.
Result<std::unique_ptr<Disk>> open_posix_disk(const std::string& folder);

}  // namespace tarn::storage
