// Reads and uploads, which any of a group's replicas can serve.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "store/blobs/hedger.hpp"
#include "store/blobs/protocol.hpp"
#include "store/blocks/backups.hpp"
#include "store/blocks/protocol.hpp"
#include "store/client/cluster.hpp"

namespace tarn::store {

// Tries the near node, then the leader, then the rest, but a node that was lately silent or late
// last. A read doesn't wait for a far node that is late. It does for the near one, through which
// any other request would have to pass.
class Replicas {
 public:
  explicit Replicas(Cluster& cluster) : cluster_(cluster) {}

  void read(const blocks::Read& request, Done<blocks::Read::Reply> done);
  void list_stamps(const blocks::ListStamps& request, Done<blocks::ListStamps::Reply> done);
  void read_back(const blobs::ReadBack& request, Done<Buffer> done);
  // Uploads wait their turn here, so that a bounded number of bytes is in flight.
  void upload(blobs::BlobKey key, blobs::Blob blob, blobs::Sequel sequel, Done<> done);
  // A node that has taken in too many stops reading its link, and so holds up reads as well.
  void keep_uploads_within(std::size_t bytes) { window_ = std::min(window_, bytes / 8 * 7); }

 private:
  struct Call;
  struct Upload {
    blobs::BlobKey key;
    blobs::Blob blob;
    blobs::Sequel sequel{};
    Done<> done;
  };

  void start_uploads();
  void fail_queued(GroupId group, const Status& failure);

  void start_pass(const std::shared_ptr<Call>& call);
  void try_next(const std::shared_ptr<Call>& call);
  void on_reply(const std::shared_ptr<Call>& call, NodeId node, Result<Buffer> reply);
  void end_pass(const std::shared_ptr<Call>& call);
  void give_up(const std::shared_ptr<Call>& call);

  Cluster& cluster_;
  blobs::Hedger hedger_{cluster_.scheduler()};
  std::deque<Upload> queued_;
  std::size_t window_ = std::size_t{32} << 20;
  std::size_t bytes_in_flight_ = 0;
};

}  // namespace tarn::store
