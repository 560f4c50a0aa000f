// Copies missing blobs from other replicas, at a bounded rate.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "store/blobs/fetcher.hpp"
#include "store/blobs/references.hpp"

namespace tarn::blobs {

class Repair {
 public:
  Repair(const Replica& replica, References& references, Fetcher& fetcher)
      : replica_(replica), references_(references), fetcher_(fetcher) {}

  // Keeps trying for as long as the blob is missing, starting after the repair delay.
  void want(const BlobKey& key);
  // Spares a missing blob the delay.
  void hurry(const BlobKey& key);
  // See Collect. No throttle applies, as saves may be waiting.
  void collect(const BlobKey& key, NodeId uploader, Done<> done);
  // Programs have read or written so much here. Copying gives way if they use the node much.
  void note_use(std::uint64_t bytes) {
    if (copying_ > 0 || !wanted_.empty()) bytes_used_ += bytes;
  }
  // See Service::owe.
  void owe(const BlobKey& key);

  // A blob that was uploaded before a replica joined may be named in the log after one of its two
  // holders has left. So at each step of a change of members, replicas adopt the unreferenced blobs
  // of their peers. Gives whether that search is over, and starts it if need be.
  bool has_searched(GroupId group);
  // The same holds of an upload that lay on a disk which has been emptied. So a replica that has
  // started adopts its peers' uploads, and owes them. `done` is told whether most voters answered.
  void owe_uploads(GroupId group, std::function<void(bool)> done);
  void forget(GroupId group) { searches_.erase(group); }

  std::uint64_t blobs_copied_in() const { return blobs_copied_in_; }

 private:
  struct Wanted {
    Time due;
    BlobKey key;
  };
  struct Search {
    replication::Membership members;
    std::size_t unanswered = 0;
    std::vector<NodeId> listed;
    bool done = false;
    std::function<void(bool)> on_owed;  // Set if what it finds is owed.
  };

  void advance_soon();
  void advance();
  void copy(const BlobKey& key);
  void finish_copy(const BlobKey& key, std::uint64_t bytes, bool succeeded);
  void rest_after_a_spell(std::uint64_t bytes_copied);
  void start_search(GroupId group, const std::shared_ptr<Search>& search);

  const Replica& replica_;
  References& references_;
  Fetcher& fetcher_;
  std::deque<Wanted> wanted_;
  std::set<BlobKey> collecting_;
  std::uint64_t copying_ = 0;
  std::uint64_t largest_ = 0;  // Of the blobs that it has copied since it last had none to copy.
  Time rested_;                // The throttle lets no copy start before this.
  Time timer_ = Time::max();   // When the earliest timer is due.
  Time working_since_;
  Duration worked_{};  // In this spell.
  std::uint64_t bytes_in_spell_ = 0;
  std::uint64_t bytes_used_ = 0;  // By programs, since the last spell.
  Time in_use_until_ = Time::min();
  bool advance_posted_ = false;
  std::uint64_t blobs_copied_in_ = 0;
  std::map<GroupId, std::shared_ptr<Search>> searches_;
};

}  // namespace tarn::blobs
