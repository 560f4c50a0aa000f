// A note, beside the node key, of the last node that was added to the cluster. It outlasts the
// nodes' folders, and so tells founders on empty ones that their cluster.toml is out of date.
#pragma once

#include "net/config/cluster.hpp"

namespace tarn::node {

class AddedNodes {
 public:
  // Reads the note, if there is one.
  explicit AddedNodes(const config::Cluster& cluster);

  // Why the file's nodes must not found the cluster by themselves, if they must not.
  const Status& objection() const { return objection_; }
  // Writes the note if this member is newer than the founders and the last one noted. It blocks.
  void note(NodeId member);

 private:
  std::filesystem::path file_;
  NodeId last_{};
  Status objection_;
};

}  // namespace tarn::node
