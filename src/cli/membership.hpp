// Changes a running cluster's members, and keeps cluster.toml in step with the catalog.
#pragma once

#include <memory>
#include <optional>
#include <set>

#include "cli/store_connection.hpp"

namespace tarn::cli {

class Membership {
 public:
  // Needs a majority of the catalog.
  static Result<std::unique_ptr<Membership>> open(const os::Path& cluster_file);

  explicit Membership(std::unique_ptr<StoreConnection> store)
      : store_(std::move(store)), file_(store_->file()) {}

  Connection& connection() { return store_->connection(); }
  const catalog::ClusterMap& map() const { return store_->map(); }
  const std::vector<config::Node>& listed() const { return file_.nodes; }

  // Each returns once the catalog has recorded the change. add() chooses consecutive IDs above the
  // first member's, and gives the first.
  Result<NodeId> add(std::vector<catalog::Member> members, std::optional<NodeId> replaced);
  Status drain(const std::set<NodeId>& nodes);

  // Returns once no node is leaving, however long that takes, unless the nodes that stay have no
  // room, or a silent one can't be replaced. A local cluster's nodes that have left are then
  // stopped.
  Status await_departures();

 private:
  // Gives them the next IDs, and checks that they could join the present members.
  Status number_anew(std::vector<catalog::Member>& members) const;
  Status change(const std::vector<catalog::Member>& added, std::optional<NodeId> drained);
  // Reads the map anew, and rewrites the file if it lists other nodes.
  Status refresh();
  void leave_out_misfit(std::vector<config::Node>& members) const;
  Status stop_former_members() const;

  std::unique_ptr<StoreConnection> store_;
  config::Cluster file_;
};

}  // namespace tarn::cli
