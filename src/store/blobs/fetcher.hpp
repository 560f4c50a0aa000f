// Reads blobs from other replicas.
#pragma once

#include <memory>
#include <set>

#include "store/blobs/replica.hpp"

namespace tarn::blobs {

class Fetcher {
 public:
  // `unheard` counts the peers that were asked, and may have a good copy that they didn't give.
  using Fetched = std::function<void(Result<Blob> blob, int unheard)>;

  explicit Fetcher(const Replica& replica) : replica_(replica) {}

  // Asks one peer after another, and verifies what it gets. kNotFound if all say that they have no
  // copy, kCorrupt if all answer and some copy is damaged, and otherwise kUnreachable.
  void fetch(const BlobKey& key, Fetched done);

 private:
  struct Search;

  void ask_next(const std::shared_ptr<Search>& search);
  void pass_over(const std::shared_ptr<Search>& search, NodeId peer, const Status& why);

  const Replica& replica_;
  std::set<NodeId> silent_;  // They are asked last.
  std::size_t turn_ = 0;     // Shares the load among the others.
};

}  // namespace tarn::blobs
