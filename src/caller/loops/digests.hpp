// Tells whether two workspaces have the same values, without moving them.
#pragma once

#include "caller/loops/worker_group.hpp"

namespace tarn::loops {

// Adds a hash of each block to `sum`, as the next launch would see it. There must have been one.
worker::Outcome add_digests(WorkerGroup& workers, const blocks::BlockSets& sets,
                            std::uint64_t& sum);

}  // namespace tarn::loops
