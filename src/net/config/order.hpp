// The order to found a cluster: a file that is made beside its first cluster.toml, and used once.
// Nodes that have lost all their folders look just like new ones, and only this tells them apart.
#pragma once

#include <cstdint>
#include <vector>

#include "base/os/file.hpp"

namespace tarn::config {

class Order {
 public:
  Order(const os::Path& cluster_file, std::uint64_t cluster);

  Status issue() const;
  // Whether it is there, used or not.
  bool exists() const { return !files().empty(); }
  // Ties it, atomically and durably, to one founding, for which this succeeds again. kNotFound if
  // it is gone, or was used for another.
  Status use_for(std::uint64_t founding) const;
  // Deletes it if it can. Call it once the cluster is known to be founded.
  void discard() const;

 private:
  std::vector<os::Path> files() const;

  os::Path file_;
};

}  // namespace tarn::config
