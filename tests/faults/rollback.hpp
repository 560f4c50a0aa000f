// Two ways to take a stopped node's store back in time. Each is given the node's folder.
#pragma once

#include <filesystem>

namespace tarn::faults {

void back_up_store(const std::filesystem::path& folder);

// The files keep their inodes, as under a disk's snapshot, so the node can't tell.
void roll_back_in_place(const std::filesystem::path& folder);
// The backup takes the store's place, and is used up.
void roll_back_by_copying(const std::filesystem::path& folder);

}  // namespace tarn::faults
