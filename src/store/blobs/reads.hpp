// Reads of blobs that no hung disk holds up, here or at a peer.
#pragma once

#include "store/blobs/fetcher.hpp"
#include "store/blobs/references.hpp"

namespace tarn::blobs {

class Reads {
 public:
  Reads(const Replica& replica, const References& references, Fetcher& fetcher)
      : replica_(replica), references_(references), fetcher_(fetcher) {}

  // The contract is that of Service::get. A node that is set aside asks its peers first.
  void get(const BlobKey& key, Done<Blob> done);
  // The contract is that of the Fetch message.
  void get_own(const BlobKey& key, Done<Blob> done);

 private:
  struct Read;
  using SharedRead = std::shared_ptr<Read>;

  void get_own_first(const BlobKey& key, Done<Blob> done);
  // Calls `then` if the disk is found stuck while the read of it is unanswered.
  void when_stuck(const SharedRead& read, Task then);
  void ask_peers(const SharedRead& read);
  void on_fetched(const SharedRead& read, const Result<Blob>& other);

  const Replica& replica_;
  const References& references_;
  Fetcher& fetcher_;
};

}  // namespace tarn::blobs
