#include "worker/workspace/kept_blobs.hpp"

#include "worker/workspace/memory.hpp"

namespace tarn::workspace {
namespace {

// In multiples of the most bytes. It is a scan of some thirty times the memory.
constexpr std::uint64_t kStaleAfter = 64;
// So the allotment causes at most one miss in this many.
constexpr std::size_t kLossOverGain = 4;

}  // namespace

void KeptBlobs::note_miss(std::uint64_t left_at, std::size_t size) {
  const std::size_t gain = size / 2;
  if (has_displaced(left_at)) {
    earned_bytes_ = used() - std::min(used(), kLossOverGain * gain);
  } else {
    earned_bytes_ = allotment() + gain;
  }
}

bool KeptBlobs::has_displaced(std::uint64_t left_at) const {
  return left_at != 0 && now_ - left_at < used();
}

void KeptBlobs::offer(Place& place, const Buffer& blob, Origin origin) {
  const std::size_t size = in_whole_pages(blob.size());
  if (place || size > limit()) return;
  while (bytes_ + size > limit()) {
    if (stale_one() == nullptr && (origin == Origin::kRead || read_.empty())) return;
    drop_one();
  }
  const bool is_read = origin == Origin::kRead;
  std::list<Kept>& list = is_read ? read_ : unread_;
  place = list.insert(list.end(), {BlockMemory::counting(blob).freeze(), &place, now_, is_read});
  bytes_ += size;
}

Buffer KeptBlobs::read(Place& place) {
  if (!place) return {};
  Kept& kept = **place;
  read_.splice(read_.end(), std::exchange(kept.is_read, true) ? read_ : unread_, *place);
  kept.used_at = now_;
  return kept.blob;
}

void KeptBlobs::drop(Place& place) {
  if (!place) return;
  const auto kept = *std::exchange(place, std::nullopt);
  bytes_ -= in_whole_pages(kept->blob.size());
  (kept->is_read ? read_ : unread_).erase(kept);
}

bool KeptBlobs::drop_one() {
  if (read_.empty() && unread_.empty()) return false;
  Place* const stale = stale_one();
  drop(stale != nullptr ? *stale : *(read_.empty() ? unread_ : read_).back().place);
  return true;
}

KeptBlobs::Place* KeptBlobs::stale_one() {
  for (const std::list<Kept>* list : {&read_, &unread_})
    if (!list->empty() && (now_ - list->front().used_at) / kStaleAfter > most_bytes_)
      return list->front().place;
  return nullptr;
}

}  // namespace tarn::workspace
