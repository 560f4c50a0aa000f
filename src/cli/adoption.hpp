// Makes copied stores a new cluster. They get a founding of their own, and keys that are only for
// it, so that no node, store or user of the cluster that they were copied from gets in.
#pragma once

#include "cli/local_cluster.hpp"

namespace tarn::cli {

struct Adoption {
  std::vector<NodeId> adopted;
  std::vector<NodeId> passed_over;  // Their stores are not copies, so they may be of a later time.
  os::Path old_keys;                // Where those are kept, if no store was at hand.
};

// Makes new keys, and adopts the stores that lie beside cluster.toml: the copies, or all if none is
// a copy. The caller holds the lock of a local cluster. If it is interrupted, it can be repeated.
// All shares end unless `with_shares`, as any may have been stopped since the copies were made.
Result<Adoption> adopt(const LocalCluster& local, bool with_shares);

// Adopts one more store, for the keys that adopt() made.
Status adopt_folder(const os::Path& cluster_file, NodeId node, const os::Path& folder);

// What `tarn up` does before it starts nodes. If every store is a copy, it adopts them. If a few
// are left from before an adoption, it moves those aside. If it is to start all nodes, it fails
// where copies and originals are so mixed that only the operator can say which is the cluster.
Status settle_stores(const LocalCluster& local, bool starts_all);

// New keys would lock the operator out of a cluster that runs.
Status check_all_are_down(const os::Path& cluster_file);

}  // namespace tarn::cli
