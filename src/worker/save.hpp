// Turns what a step wrote at one home into blobs and patches, and stages them in their groups.
#pragma once

#include <memory>

#include "worker/host.hpp"
#include "worker/protocol/saves.hpp"
#include "worker/workspace/workspace.hpp"

namespace tarn::worker {

// Call it on the loop's thread.
void save_step(Host& host, std::shared_ptr<workspace::Workspace> workspace, const SaveStep& request,
               Done<SaveStep::Reply> done);

}  // namespace tarn::worker
