// Reads blobs from other replicas.
#pragma once

#include <memory>
#include <optional>

#include "store/blobs/hedger.hpp"
#include "store/blobs/replica.hpp"

namespace tarn::blobs {

class Fetcher {
 public:
  // `unheard` counts the peers that were asked, and may have a good copy that they didn't give.
  using Fetched = std::function<void(Result<Blob> blob, int unheard)>;

  explicit Fetcher(const Replica& replica) : replica_(replica) {}

  // Asks one peer after another, without waiting for one that is late, and verifies what it gets.
  // kNotFound if all say that they have no copy, kCorrupt if all answer and some copy is damaged,
  // and otherwise kUnreachable. The `spared` peer is asked after any other that keeps up.
  void fetch(const BlobKey& key, Fetched done, std::optional<NodeId> spared = {});

 private:
  struct Search;

  void ask_next(const std::shared_ptr<Search>& search);
  void pass_over(const std::shared_ptr<Search>& search, NodeId peer, const Status& why);

  const Replica& replica_;
  Hedger hedger_{replica_.scheduler()};
  std::size_t turn_ = 0;  // Shares the load among peers.
};

}  // namespace tarn::blobs
