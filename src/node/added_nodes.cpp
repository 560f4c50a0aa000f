#include "node/added_nodes.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

#include "net/config/toml_file.hpp"

namespace tarn::node {

AddedNodes::AddedNodes(const config::Cluster& cluster)
    : file_(cluster.node_key.parent_path() / fmt::format("last-added-to-{:016x}", cluster.id)),
      last_((cluster.founders.empty() ? cluster.nodes : cluster.founders).back().id) {
  std::uint32_t noted = 0;
  std::ifstream(file_) >> noted;
  last_ = std::max(last_, NodeId{noted});
  if (NodeId{noted} <= cluster.nodes.back().id) return;
  objection_ = fault(Code::kInvalid,
                     "its folder is empty, and the cluster has had a node {}, which its "
                     "cluster.toml doesn't list. Start every node on its proper folder. To begin "
                     "again with no data, delete {}",
                     noted, file_.string());
}

void AddedNodes::note(NodeId member) {
  if (member <= last_) return;
  last_ = member;
  const Status written = config::replace_file(file_, fmt::format("{}\n", number(member)), 0644);
  if (!written.ok()) spdlog::warn("the added node is not noted: {}", written.message);
}

}  // namespace tarn::node
