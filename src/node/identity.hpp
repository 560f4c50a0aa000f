// Ties a folder to one node of one cluster, since a node that ran on another's would lose data.
#pragma once

#include "base/os/file.hpp"
#include "store/catalog/records.hpp"

namespace tarn::node {

// Fails with kInvalid if no node has marked the folder, and it has somebody else's files where a
// node would keep its own.
Status check_not_foreign(const os::Path& folder);

// Marks an unmarked folder, and gives the mark, locked. Fails with kInvalid if it belongs to
// another node or cluster, or if `first` doesn't place replicas as it did when the folder was
// marked.
Result<os::Descriptor> claim_folder(const os::Path& folder, std::uint64_t cluster, NodeId node,
                                    const catalog::ClusterMap& first);

}  // namespace tarn::node
