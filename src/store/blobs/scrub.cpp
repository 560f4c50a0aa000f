#include "store/blobs/scrub.hpp"

namespace tarn::blobs {
namespace {

// A tiny blob is charged as this much, as a read costs the same seek and wake-up.
constexpr std::uint64_t kLeastScrubCost = std::uint64_t{64} << 10;
constexpr int kMostRestFactor = 16;

}  // namespace

void Scrub::rest() {
  const Duration longest = replica_.options.scrub_rest * rest_factor_;
  rest_factor_ = std::min(2 * rest_factor_, kMostRestFactor);
  // Nodes that share a disk start together, and should not scrub together.
  const Duration early(replica_.scheduler().random() % (longest.count() / 2 + 1));
  replica_.scheduler().after(longest - early, [this] { check_next(); });
}

void Scrub::check_next() {
  last_ = replica_.store.next(last_);
  if (!last_) return rest();
  replica_.store.get(*last_, [this](const Result<Blob>& blob) {
    const std::uint64_t cost =
        std::max<std::uint64_t>(blob.ok() ? blob->bytes.size() : 0, kLeastScrubCost);
    replica_.scheduler().after(time_for(cost, replica_.options.scrub_bytes_per_second),
                               [this] { check_next(); });
  });
}

void Scrub::hurry(const BlobKey& key) {
  if (!replica_.store.is_unread(key)) return;
  if (hurried_.empty()) replica_.scheduler().post([this] { check_hurried(); });
  hurried_[key.group].insert(key.id);
}

void Scrub::check_hurried() {
  const BlobKey key{hurried_.begin()->first, *hurried_.begin()->second.begin()};
  const auto go_on = [this, key] {
    std::set<BlobId>& left = hurried_.at(key.group);
    if (!replica_.store.is_unread(key)) left.erase(key.id);
    if (left.empty()) hurried_.erase(key.group);
    if (!hurried_.empty()) check_hurried();
  };
  if (!replica_.store.is_unread(key)) return replica_.scheduler().post(go_on);
  replica_.store.get(key, [go_on](const Result<Blob>&) { go_on(); });
}

std::uint64_t Scrub::count_hurried(GroupId group) const {
  const auto found = hurried_.find(group);
  return found == hurried_.end() ? 0 : found->second.size();
}

std::uint64_t Scrub::count_hurried() const {
  std::uint64_t count = 0;
  for (const auto& [group, blobs] : hurried_) count += blobs.size();
  return count;
}

}  // namespace tarn::blobs
