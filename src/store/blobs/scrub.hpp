// Reads every blob in turn, slowly, so that the store finds damage before a reader does.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>

#include "store/blobs/replica.hpp"

namespace tarn::blobs {

class Scrub {
 public:
  explicit Scrub(const Replica& replica) : replica_(replica) {}

  void start() { rest(); }

  // Reads the blob as soon as the disk allows, unless it has been read or written since the start.
  void hurry(const BlobKey& key);
  // How many of those are left.
  std::uint64_t count_hurried(GroupId group) const;
  std::uint64_t count_hurried() const { return hurried_.size(); }

 private:
  void rest();
  void check_next();
  void check_hurried();

  const Replica& replica_;
  std::optional<BlobKey> last_;
  // By where they begin on the disk, with where they end.
  absl::btree_map<std::uint64_t, std::pair<BlobKey, std::uint64_t>> hurried_;
  std::map<GroupId, std::uint64_t> counts_;  // Of those.
  bool checking_ = false;
  int rest_factor_ = 1;
};

}  // namespace tarn::blobs
