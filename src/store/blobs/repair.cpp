#include "store/blobs/repair.hpp"

#include <algorithm>

namespace tarn::blobs {
namespace {

// More copies at once share each sync of the disk, but make programs wait longer for it.
constexpr std::uint64_t kConcurrentCopies = 8;
constexpr std::uint64_t kConcurrentCopiesIfIdle = 32;
// What the throttle charges for a tiny blob, and for a failure.
constexpr std::uint64_t kLeastCost = std::uint64_t{16} << 10;
constexpr std::uint64_t kFailureCost = std::uint64_t{512} << 10;
constexpr std::uint64_t kFailuresPerSecond = 256;
constexpr Duration kSpell = std::chrono::milliseconds(200);
constexpr Duration kLongestSpellRestedFor = std::chrono::seconds(1);
constexpr Duration kInUseFor = std::chrono::minutes(1);

}  // namespace

void Repair::want(const BlobKey& key) {
  wanted_.push_back({replica_.scheduler().now() + replica_.options.repair_delay, key});
  advance_soon();
}

void Repair::hurry(const BlobKey& key) {
  wanted_.push_front({replica_.scheduler().now(), key});
  advance_soon();
}

void Repair::collect(const BlobKey& key, NodeId uploader, Done<> done) {
  if (replica_.holds(key) || replica_.store.is_writing(key))
    return replica_.scheduler().post([done = std::move(done)] { done(Nothing{}); });
  collecting_.insert(key);
  auto keep = [this, key, done = std::move(done)](Result<Blob> blob, int /*unheard*/) {
    collecting_.erase(key);
    if (blob.code() == Code::kNotFound) return done(Nothing{});
    if (!blob.ok()) return done(blob.status());
    replica_.keep(key, std::move(*blob), [done](const Result<replication::Membership>& kept) {
      kept.ok() ? done(Nothing{}) : done(kept.status());
    });
  };
  fetcher_.fetch(key, std::move(keep), uploader);
}

// No copy starts on the spot, since the caller may be in the middle of a change.
void Repair::advance_soon() {
  if (std::exchange(advance_posted_, true)) return;
  replica_.scheduler().post([this] {
    advance_posted_ = false;
    advance();
  });
}

void Repair::advance() {
  const Time now = replica_.scheduler().now();
  const std::uint64_t most_copies = now < in_use_until_ || largest_ == 0
                                        ? kConcurrentCopies
                                        : std::clamp(replica_.options.lag_bytes / largest_,
                                                     kConcurrentCopies, kConcurrentCopiesIfIdle);
  while (!wanted_.empty() && copying_ < most_copies) {
    const Wanted next = wanted_.front();
    if (!references_.is_missing(next.key)) {
      wanted_.pop_front();
    } else if (const Time start = std::max(next.due, rested_); start <= now) {
      wanted_.pop_front();
      const bool is_coming = replica_.store.is_writing(next.key) || collecting_.contains(next.key);
      is_coming ? want(next.key) : copy(next.key);
    } else {
      if (timer_ <= start) return;
      timer_ = start;
      return replica_.scheduler().after(start - now, [this, start] {
        if (timer_ != start) return;
        timer_ = Time::max();
        advance();
      });
    }
  }
}

void Repair::copy(const BlobKey& key) {
  if (copying_++ == 0) working_since_ = replica_.scheduler().now();
  fetcher_.fetch(key, [this, key](Result<Blob> blob, int unheard) {
    // An upload that may still be named in the log is on two voters, so one of them has answered.
    if (!blob.ok() && unheard <= 1) {
      references_.disown(key);
      references_.note_gone(key);
    }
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
  if (succeeded) {
    ++blobs_copied_in_;
    largest_ = std::max(largest_, bytes);
  }
  const std::uint64_t rate = replica_.options.repair_bytes_per_second;
  rested_ = std::max(rested_, replica_.scheduler().now()) +
            time_for(bytes, succeeded ? rate : std::min(rate, kFailuresPerSecond * kFailureCost));
  rest_after_a_spell(succeeded ? bytes : 0);
  if (references_.is_missing(key)) want(key);
  advance();
  if (copying_ == 0 && wanted_.empty()) {
    worked_ = {};
    bytes_in_spell_ = bytes_used_ = largest_ = 0;
  }
}

// It copies as fast as it can, and then rests. So it takes the same part of whichever is slowest, a
// disk or a link, at either end, with no need to know their rates.
void Repair::rest_after_a_spell(std::uint64_t bytes_copied) {
  const Time now = replica_.scheduler().now();
  bytes_in_spell_ += bytes_copied;
  if (now > working_since_) worked_ += now - std::exchange(working_since_, now);
  if (worked_ < kSpell) return;
  if (std::exchange(bytes_used_, 0) > bytes_in_spell_ / 8) in_use_until_ = now + kInUseFor;
  const Duration spell = std::min(worked_, kLongestSpellRestedFor);
  const Duration rest = now < in_use_until_ ? spell * 3 : spell / 3;
  rested_ = std::max(rested_, now + rest);
  working_since_ = rested_;
  worked_ = {};
  bytes_in_spell_ = 0;
}

bool Repair::has_searched(GroupId group) {
  const replication::Membership membership = replica_.members_of(group);
  if (!is_changing(membership)) {
    forget(group);
    return true;
  }
  std::shared_ptr<Search>& search = searches_[group];
  if (!search || search->members != membership || (!search->done && search->unanswered == 0)) {
    search = std::make_shared<Search>(Search{membership});
    start_search(group, search);
  }
  return search->done;
}

void Repair::owe(const BlobKey& key) {
  if (!references_.is_missing(key)) return;
  references_.owe(key);
  hurry(key);
}

void Repair::owe_uploads(GroupId group, std::function<void(bool)> done) {
  if (replica_.peers_in(group).empty()) return done(false);
  start_search(group, std::make_shared<Search>(Search{.members = replica_.members_of(group),
                                                      .on_owed = std::move(done)}));
}

// Each acknowledged blob is on most voters, so most of them must answer. One that knows of these
// members has no part in a later upload that doesn't reach most of them.
void Repair::start_search(GroupId group, const std::shared_ptr<Search>& search) {
  const std::vector<NodeId> peers = replica_.peers_in(group);
  search->unanswered = peers.size();
  search->listed = {replica_.self};
  for (const NodeId peer : peers) {
    net::call(replica_.transport, {peer}, ListUnreferenced{group, search->members}, kBlobCall,
              [this, group, search, peer](Result<std::vector<BlobId>> ids) {
                if (ids.ok() && replica_.check_member(group).ok()) {
                  search->listed.push_back(peer);
                  for (const BlobId& id : *ids) {
                    references_.adopt({group, id});
                    search->on_owed ? owe({group, id}) : hurry({group, id});
                  }
                }
                search->done = --search->unanswered == 0 &&
                               replication::most_voters(search->members, [&](NodeId voter) {
                                 return replication::contains(search->listed, voter);
                               });
                if (search->unanswered == 0 && search->on_owed) search->on_owed(search->done);
              });
  }
}

}  // namespace tarn::blobs
