// Whether the nodes that stay have room for the replicas of those that go.
#pragma once

#include <set>

#include "store/catalog/records.hpp"
#include "store/storage/usage.hpp"

namespace tarn::catalog {

using Usages = std::map<NodeId, storage::Usage>;  // Of the nodes that answer.

// How many of the group's bytes the node has yet to copy.
std::uint64_t bytes_to_copy(const ClusterMap& map, const Usages& usages, GroupId group,
                            NodeId node);

// At least this many bytes of the `unwanted` nodes' replicas fit nowhere, unless several disks are
// left nearly full. A replica that no node may take anyway doesn't count.
std::uint64_t room_lacking(const ClusterMap& map, const Usages& usages,
                           const std::set<NodeId>& unwanted);

}  // namespace tarn::catalog
