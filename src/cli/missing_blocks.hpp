// What commands do about blocks that replicas lack.
#pragma once

#include "base/os/file.hpp"
#include "base/status.hpp"

namespace tarn::cli {

// Returns once every node that answers holds its blocks, however long that takes, and shows how
// many are left. One that falls silent before then is still waited for. Fails if none is copied for
// half a minute.
Status await_blocks(const os::Path& cluster_file);

// Takes the blocks that no replica has back to their last whole versions, and names their arrays.
// Fails if any stay unreadable. Every group must serve.
Status salvage_blocks(const os::Path& cluster_file);

}  // namespace tarn::cli
