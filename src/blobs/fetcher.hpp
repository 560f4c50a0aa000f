// Reads blobs from other replicas.
#pragma once

#include <memory>
#include <set>

#include "blobs/replica.hpp"

namespace tarn::blobs {

class Fetcher {
 public:
  explicit Fetcher(const Replica& replica) : replica_(replica) {}

  // Asks one peer after another, and verifies what it gets. kNotFound if all say that they have no
  // copy, kCorrupt if all answer and some copy is damaged, and otherwise kUnreachable.
  void fetch(const BlobKey& key, Done<Blob> done);

 private:
  struct Search;

  void ask_next(const std::shared_ptr<Search>& search);
  void pass_over(const std::shared_ptr<Search>& search, NodeId peer, const Status& why);

  const Replica& replica_;
  std::set<NodeId> silent_;  // They are asked last.
  std::size_t turn_ = 0;     // Shares the load among the others.
};

}  // namespace tarn::blobs
