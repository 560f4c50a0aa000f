#include "store/blobs/scrub.hpp"

namespace tarn::blobs {
namespace {

// A tiny blob is charged as this much, as a read costs the same seek and wake-up.
constexpr std::uint64_t kLeastCost = std::uint64_t{64} << 10;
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
        std::max<std::uint64_t>(blob.ok() ? blob->bytes.size() : 0, kLeastCost);
    replica_.scheduler().after(time_for(cost, replica_.options.scrub_bytes_per_second),
                               [this] { check_next(); });
  });
}

}  // namespace tarn::blobs
