#include "store/blobs/repair.hpp"

#include <algorithm>

namespace tarn::blobs {
namespace {

constexpr int kConcurrentCopies = 8;
// What the throttle charges for a tiny blob, and for a failure.
constexpr std::uint64_t kLeastCost = std::uint64_t{16} << 10;
constexpr std::uint64_t kFailureCost = std::uint64_t{512} << 10;

}  // namespace

void Repair::want(const BlobKey& key) {
  wanted_.push_back({replica_.scheduler().now() + replica_.options.repair_delay, key});
  // Only the timer starts copies here, since the caller may be in the middle of a change.
  if (std::exchange(timer_set_, true)) return;
  replica_.scheduler().post([this] {
    timer_set_ = false;
    advance();
  });
}

void Repair::advance() {
  const Time now = replica_.scheduler().now();
  while (!wanted_.empty() && copying_ < kConcurrentCopies) {
    const Wanted next = wanted_.front();
    if (!references_.is_missing(next.key)) {
      wanted_.pop_front();
    } else if (const Time start = std::max(next.due, rested_); start <= now) {
      wanted_.pop_front();
      replica_.store.is_writing(next.key) ? want(next.key) : copy(next.key);
    } else {
      if (std::exchange(timer_set_, true)) return;
      return replica_.scheduler().after(start - now, [this] {
        timer_set_ = false;
        advance();
      });
    }
  }
}

void Repair::copy(const BlobKey& key) {
  ++copying_;
  fetcher_.fetch(key, [this, key](Result<Blob> blob, int unheard) {
    // An upload that may still be named in the log is on two voters, so one of them has answered.
    if (!blob.ok() && unheard <= 1) references_.disown(key);
    if (!blob.ok()) return finish_copy(key, kFailureCost, false);
    const std::uint64_t bytes = std::max<std::uint64_t>(blob->bytes.size(), kLeastCost);
    if (!references_.is_missing(key)) return finish_copy(key, bytes, false);
    replica_.keep(key, std::move(*blob),
                  [this, key, bytes](const Result<replication::Membership>& kept) {
                    finish_copy(key, kept.ok() ? bytes : std::max(bytes, kFailureCost), kept.ok());
                  });
  });
}

void Repair::finish_copy(const BlobKey& key, std::uint64_t bytes, bool succeeded) {
  --copying_;
  if (succeeded) ++blobs_copied_in_;
  rested_ = std::max(rested_, replica_.scheduler().now()) +
            time_for(bytes, replica_.options.repair_bytes_per_second);
  if (references_.is_missing(key)) want(key);
  advance();
}

bool Repair::has_searched(GroupId group) {
  const replication::Membership membership = replica_.members_of(group);
  if (!is_changing(membership)) {
    forget(group);
    return true;
  }
  std::vector<NodeId> members = everyone_in(membership);
  std::ranges::sort(members);
  std::shared_ptr<Search>& search = searches_[group];
  if (!search || search->members != members || (!search->done && search->unanswered == 0)) {
    search = std::make_shared<Search>(Search{std::move(members)});
    start_search(group, search);
  }
  return search->done;
}

// Each acknowledged blob is on two voters, so all of the other voters but one must answer.
void Repair::start_search(GroupId group, const std::shared_ptr<Search>& search) {
  std::vector<NodeId> voters = replica_.members_of(group).voters;
  std::erase(voters, replica_.self);
  search->unanswered = voters.size();
  for (const NodeId voter : voters) {
    net::call(replica_.transport, {voter}, ListUnreferenced{group}, kBlobCall,
              [this, group, search, asked = voters.size()](Result<std::vector<BlobId>> ids) {
                if (ids.ok() && replica_.check_member(group).ok()) {
                  ++search->listed;
                  for (const BlobId& id : *ids) references_.adopt({group, id});
                }
                search->done = --search->unanswered == 0 && search->listed + 1 >= asked;
              });
  }
}

}  // namespace tarn::blobs
