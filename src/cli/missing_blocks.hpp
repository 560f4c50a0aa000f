// What commands do about blocks that replicas lack.
#pragma once

#include <functional>

#include "base/os/file.hpp"
#include "base/status.hpp"
#include "store/catalog/protocol.hpp"

namespace tarn::cli {

// Returns once every node that answers holds its blocks, however long that takes, and shows how
// many are left. One that falls silent before then is still waited for. Fails if none is copied for
// half a minute. Calls `start_unlisted`, once, if a member that the file lacks is silent: nodes
// that have just started may serve before they know of the last one that was added.
Status await_blocks(const os::Path& cluster_file, std::function<Status()> start_unlisted);

// Gives up the blocks that no replica has, and names their arrays and those that are in doubt.
// Fails if any block is unreadable. Every group must serve.
Status take_stock_of_loss(const os::Path& cluster_file);

// Names the arrays, if there are any, and says what to do.
void print_doubted(const catalog::ListDoubted::Reply& doubted);

}  // namespace tarn::cli
