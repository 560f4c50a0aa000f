#include "store/blobs/scrub.hpp"

namespace tarn::blobs {
namespace {

// A tiny blob is charged as this much, as a read costs the same seek and wake-up.
constexpr std::uint64_t kLeastScrubCost = std::uint64_t{64} << 10;
constexpr std::uint64_t kMostSecondsForAPass = std::uint64_t{5} * 24 * 3600;
constexpr int kMostRestFactor = 16;
// Blobs that are hurried are read in the order of the disk, and neighbours together.
constexpr std::uint64_t kBytesPerCheck = std::uint64_t{4} << 20;
constexpr std::uint64_t kMostSkippedBytes = std::uint64_t{128} << 10;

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
    const storage::BlobCounters& held = replica_.store.counters();
    const std::uint64_t rate =
        std::max(replica_.options.scrub_bytes_per_second,
                 (held.bytes_held + held.blobs_held * kLeastScrubCost) / kMostSecondsForAPass);
    replica_.scheduler().after(time_for(cost, rate), [this] { check_next(); });
  });
}

void Scrub::hurry(const BlobKey& key) {
  const std::optional<Extent> extent = replica_.store.unread_at(key);
  if (!extent || !hurried_.try_emplace(extent->offset, key, extent->end()).second) return;
  ++counts_[key.group];
  if (!std::exchange(checking_, true)) replica_.scheduler().post([this] { check_hurried(); });
}

void Scrub::check_hurried() {
  checking_ = !hurried_.empty();
  if (!checking_) return;
  std::vector<std::uint64_t> offsets;
  std::vector<BlobKey> keys;
  std::uint64_t end = 0;
  for (const auto& [offset, blob] : hurried_) {
    if (!keys.empty() &&
        (offset > end + kMostSkippedBytes || blob.second > offsets.front() + kBytesPerCheck))
      break;
    offsets.push_back(offset);
    keys.push_back(blob.first);
    end = blob.second;
  }
  replica_.store.check_unread(std::move(keys), [this, offsets = std::move(offsets)] {
    for (const std::uint64_t offset : offsets)
      --counts_[hurried_.extract(offset).mapped().first.group];
    check_hurried();
  });
}

std::uint64_t Scrub::count_hurried(GroupId group) const {
  const auto found = counts_.find(group);
  return found == counts_.end() ? 0 : found->second;
}

}  // namespace tarn::blobs
