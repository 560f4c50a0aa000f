#include "worker/launch/prefetch.hpp"

#include <algorithm>

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kFewestAddresses = 16;
constexpr std::size_t kMostAddresses = 1 << 18;
constexpr std::size_t kMemoryPerAddress = 4096;  // Of the allowance. It takes about 32 bytes.
constexpr std::size_t kFullPrefetches = 4;       // As much as this many hold is kept in all.
constexpr std::size_t kAddressesPerEntry = 64;   // An empty one counts as this many.
constexpr std::size_t kAddressesPerRequest = 1 << 14;
constexpr std::uint32_t kLongestPrefetchPause = 1024;

}  // namespace

std::optional<Bits> Prefetch::find(std::uint64_t address, std::uint32_t& hint) const {
  constexpr std::uint32_t kNear = 2;
  const std::size_t end = std::min<std::size_t>(hint + kNear + 1, addresses_.size());
  std::size_t at = hint - std::min(hint, kNear);
  while (at < end && addresses_[at] != address) ++at;
  if (at >= end) at = std::ranges::lower_bound(addresses_, address) - addresses_.begin();
  if (at == addresses_.size() || addresses_[at] != address) return std::nullopt;
  hint = static_cast<std::uint32_t>(at);
  return values_[at];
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
  const std::lock_guard lock(last.mutex_);
  if (2 * last.hits_ < last.addresses_.size() ||
      last.addresses_.size() + last.missed_.size() > most_) {
    pause_ = std::exchange(next_pause_, std::min(4 * next_pause_, kLongestPrefetchPause));
    return;
  }
  if (!last.addresses_.empty()) next_pause_ = 1;
  std::ranges::sort(last.missed_);
  addresses_.resize(last.addresses_.size() + last.missed_.size());
  std::ranges::merge(last.addresses_, last.missed_, addresses_.begin());
  addresses_.erase(std::unique(addresses_.begin(), addresses_.end()), addresses_.end());
  if (addresses_.size() < kFewestAddresses) addresses_.clear();
  values_.resize(addresses_.size());
}

// Homes may have changed since the last launch, and its snapshot may have had more groups.
std::size_t Prefetch::start(const std::shared_ptr<Prefetch>& self, Launch& launch, Slot slot) {
  const workspace::OpenArray& array = *launch.workspace().array(slot);
  const std::vector<std::uint64_t>& addresses = self->addresses_;
  std::map<NodeId, std::vector<std::vector<std::uint32_t>>> requests;  // Of positions.
  std::size_t count = 0;
  for (std::uint32_t at = 0, end = 0; at < addresses.size(); at = end) {
    const BlockNumber block = addresses[at] >> kOffsetBits;
    while (end < addresses.size() && addresses[end] >> kOffsetBits == block) ++end;
    const std::optional<NodeId> home = block < array.layout.block_count()
                                           ? launch.workspace().home_of({slot, block})
                                           : std::nullopt;
    if (!home || home == launch.host().self.node || launch.blocks().has_kept({slot, block}))
      continue;
    auto& lists = requests[*home];
    if (lists.empty() || lists.back().size() >= kAddressesPerRequest) {
      lists.emplace_back();
      ++self->awaited_;
    }
    for (count += end - at; at < end; ++at) lists.back().push_back(at);
  }
  for (auto& [node, lists] : requests) {
    for (std::vector<std::uint32_t>& positions : lists) {
      std::vector<std::uint64_t> wanted(positions.size());
      std::ranges::transform(positions, wanted.begin(), [&](auto at) { return addresses[at]; });
      launch.call<Gather>(node, {launch.ref(), slot, AddressForm(array).pack(wanted)},
                          [self, &host = launch.host(), positions = std::move(positions)](
                              const Gather::Reply& reply, Duration) {
                            const std::byte* in = reply.values.data();
                            for (const std::uint32_t at : positions)
                              self->values_[at] = detail::unpack<Bits>(in);
                            if (--self->awaited_ == 0) host.wake_threads();
                          });
    }
  }
  return count;
}

std::shared_ptr<Prefetch> Prefetches::of(Launch& launch, const workspace::OpenArray& array,
                                         Moved& moved) {
  const std::size_t most = std::min(launch.pager().allowance() / kMemoryPerAddress, kMostAddresses);
  const std::lock_guard lock(mutex_);
  const std::pair key{&launch.kernel(), array.spec.id};
  const auto found = latest_.find(key);
  if (found != latest_.end() && found->second->launch_ == launch.ref()) return found->second;

  const auto fresh = std::make_shared<Prefetch>(launch.ref());
  fresh->most_ = most;
  if (found != latest_.end()) fresh->learn_from(*found->second);
  moved.elements_fetched += Prefetch::start(fresh, launch, array.spec.slot);

  std::size_t held = 0;
  for (const auto& [other, prefetch] : latest_) {
    const std::lock_guard its_lock(prefetch->mutex_);
    held += kAddressesPerEntry + prefetch->addresses_.size() + prefetch->missed_.size();
  }
  if (held > kFullPrefetches * most) latest_.clear();
  return latest_[key] = fresh;
}

}  // namespace tarn::worker
