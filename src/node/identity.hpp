// Ties a folder to one node of one cluster, since a node that ran on another's would lose data.
#pragma once

#include "base/os/file.hpp"
#include "store/catalog/records.hpp"

namespace tarn::node {

// Marks an unmarked folder. Fails with kInvalid if it belongs to another node or cluster, or if
// `first` doesn't place replicas as it did when the folder was marked.
Status claim_folder(const os::Path& folder, std::uint64_t cluster, NodeId node,
                    const catalog::ClusterMap& first);

}  // namespace tarn::node
