#include "worker/launch/prefetch.hpp"

#include <algorithm>

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kFewestElements = 16;
constexpr std::size_t kMostAddresses = 1 << 18;
constexpr std::size_t kShareOfPrefetch = 128;  // Of the worker's memory.
constexpr std::size_t kFullPrefetches = 4;     // As much as this many hold is kept in all.
constexpr std::size_t kBytesOfAddress = 24, kBytesOfPrefetch = 2048;  // Besides values.
constexpr std::size_t kPrefetchedInReply = std::size_t{256} << 10;    // Bytes.
constexpr std::uint32_t kLongestPrefetchPause = 1024;

}  // namespace

const std::byte* Prefetch::find(std::uint64_t address, std::uint32_t& hint) {
  constexpr std::uint32_t kNear = 2;
  const std::size_t end = std::min<std::size_t>(hint + kNear + 1, addresses_.size());
  std::size_t at = hint - std::min(hint, kNear);
  while (at < end && addresses_[at] != address) ++at;
  if (at >= end) at = std::ranges::lower_bound(addresses_, address) - addresses_.begin();
  if (at == addresses_.size() || addresses_[at] != address) return nullptr;
  hint = static_cast<std::uint32_t>(at);
  if (!is_used_[at].load(std::memory_order_relaxed))
    is_used_[at].store(true, std::memory_order_relaxed);
  return values_.data() + at * unit_bytes_;
}

void Prefetch::note_misses(std::span<const std::uint64_t> addresses) {
  const std::lock_guard lock(mutex_);
  if (missed_.size() <= most_) missed_.insert(missed_.end(), addresses.begin(), addresses.end());
}

void Prefetch::learn_from(Prefetch& last) {
  next_pause_ = last.next_pause_;
  if (last.pause_ > 0) {
    pause_ = last.pause_ - 1;
    return;
  }
  std::vector<std::uint64_t> used;
  for (std::size_t at = 0; at < last.addresses_.size(); ++at)
    if (last.is_used_[at].load(std::memory_order_relaxed)) used.push_back(last.addresses_[at]);
  const std::lock_guard lock(last.mutex_);
  if (2 * used.size() < last.addresses_.size() || used.size() + last.missed_.size() > most_) {
    pause_ = std::exchange(next_pause_, std::min(4 * next_pause_, kLongestPrefetchPause));
    return;
  }
  if (!used.empty()) next_pause_ = 1;
  std::ranges::sort(last.missed_);
  addresses_.resize(used.size() + last.missed_.size());
  std::ranges::merge(used, last.missed_, addresses_.begin());
  addresses_.erase(std::unique(addresses_.begin(), addresses_.end()), addresses_.end());
  if (unit_ == Unit::kElement && addresses_.size() < kFewestElements) addresses_.clear();
}

// Homes may have changed since the last launch, and its snapshot may have had more groups.
std::size_t Prefetch::start(const std::shared_ptr<Prefetch>& self, Launch& launch,
                            const workspace::OpenArray& array) {
  const std::vector<std::uint64_t> wanted = std::exchange(self->addresses_, {});
  std::map<NodeId, std::vector<std::vector<std::uint32_t>>> requests;  // Of positions.
  for (std::size_t at = 0, end = 0; at < wanted.size(); at = end) {
    const workspace::BlockKey key{array.spec.slot, wanted[at] >> kOffsetBits};
    while (end < wanted.size() && wanted[end] >> kOffsetBits == key.second) ++end;
    const std::optional<NodeId> home =
        key.second < array.layout.block_count() ? launch.workspace().home_of(key) : std::nullopt;
    // A block that is mostly read is better copied, as later launches may then keep it.
    const bool is_mostly_read =
        self->unit_ == Unit::kRow && 2 * (end - at) * self->unit_bytes_ > array.shape.bytes();
    if (!home || home == launch.host().self.node || launch.blocks().has_kept(key) || is_mostly_read)
      continue;
    auto& lists = requests[*home];
    if (lists.empty() || lists.back().size() * self->unit_bytes_ >= kPrefetchedInReply) {
      lists.emplace_back();
      ++self->awaited_;
    }
    for (; at < end; ++at) {
      lists.back().push_back(self->addresses_.size());
      self->addresses_.push_back(wanted[at]);
    }
  }
  self->values_ = MutableBuffer(self->addresses_.size() * self->unit_bytes_);
  self->is_used_ = std::vector<std::atomic<bool>>(self->addresses_.size());
  for (auto& [home, lists] : requests)
    for (std::vector<std::uint32_t>& positions : lists)
      ask(self, launch, home, array, std::move(positions));
  return self->addresses_.size();
}

void Prefetch::ask(const std::shared_ptr<Prefetch>& self, Launch& launch, NodeId home,
                   const workspace::OpenArray& array, std::vector<std::uint32_t> positions) {
  std::vector<std::uint64_t> wanted(positions.size());
  std::ranges::transform(positions, wanted.begin(), [&](auto at) { return self->addresses_[at]; });
  const auto take = [self, &launch, positions = std::move(positions)](const auto& reply, Duration) {
    const std::size_t size = self->unit_bytes_;
    if (reply.values.size() != positions.size() * size)
      return launch.give_up(fault(Code::kInvalid, "a worker has sent a halo of the wrong size"));
    for (std::size_t k = 0; k < positions.size(); ++k)
      std::memcpy(self->values_.data() + positions[k] * size, reply.values.data() + k * size, size);
    if (--self->awaited_ == 0) launch.host().wake_threads();
  };
  const Slot slot = array.spec.slot;
  if (self->unit_ == Unit::kElement)
    return launch.call<Gather>(home, {launch.ref(), slot, AddressForm(array).pack(wanted)}, take);
  const detail::Lattice shape{.count = array.spec.layout.block};
  std::vector<FetchParts::BoxOfBlock> rows;
  for (const std::uint64_t address : wanted) {
    rows.push_back({.block = static_cast<std::uint32_t>(address >> kOffsetBits),
                    .count = {1, 1, 1, static_cast<std::uint32_t>(shape.count.back())}});
    std::ranges::copy(shape.at(static_cast<Index>(address % (std::uint64_t{1} << kOffsetBits))),
                      rows.back().first.begin());
  }
  launch.call<FetchParts>(
      home, {launch.ref(), slot, Buffer::copy_of(std::as_bytes(std::span(rows)))}, take);
}

std::shared_ptr<Prefetch> Prefetches::of(Launch& launch, const workspace::OpenArray& array,
                                         Prefetch::Unit unit, Moved& moved) {
  const std::lock_guard lock(mutex_);
  const std::tuple key{&launch.kernel(), array.spec.id, unit};
  const auto found = latest_.find(key);
  if (found != latest_.end() && found->second->launch_ == launch.ref()) return found->second;

  const bool is_row = unit == Prefetch::Unit::kRow;
  const std::size_t elements = is_row ? array.spec.layout.block.back() : 1;
  const std::size_t room = launch.pager().allowance() / kShareOfPrefetch;
  const auto fresh = std::make_shared<Prefetch>(launch.ref());
  fresh->unit_ = unit;
  fresh->unit_bytes_ = is_row ? elements * array.element_size : sizeof(Bits);
  fresh->most_ = std::min(room / (kBytesOfAddress + fresh->unit_bytes_), kMostAddresses);
  if (found != latest_.end()) fresh->learn_from(*found->second);
  moved.elements_fetched += elements * Prefetch::start(fresh, launch, array);

  std::size_t held = 0;
  for (const auto& [other, prefetch] : latest_) {
    const std::lock_guard its_lock(prefetch->mutex_);
    held += kBytesOfPrefetch + prefetch->values_.size() +
            kBytesOfAddress * (prefetch->addresses_.size() + prefetch->missed_.size());
  }
  if (held > kFullPrefetches * room) latest_.clear();
  return latest_[key] = fresh;
}

}  // namespace tarn::worker
