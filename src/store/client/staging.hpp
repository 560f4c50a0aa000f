// Puts long lists of writes in a group's log, ahead of the commit.
#pragma once

#include <vector>

#include "store/client/cluster.hpp"

namespace tarn::store {

using Batch = std::vector<blocks::ArrayWrites>;

// Cuts writes into batches of at most about `batch_bytes`, encoded, keeping their order.
std::vector<Batch> split_writes(const std::vector<blocks::ArrayWrites>& writes,
                                std::size_t batch_bytes);

// See Client::stage.
void stage(Cluster& cluster, const CallId& transaction, GroupId group, std::uint8_t writer,
           std::vector<blocks::ArrayWrites> writes, Done<Staged> done);

// The fault of a transaction that somebody else aborted.
Status aborted_by_another();

}  // namespace tarn::store
