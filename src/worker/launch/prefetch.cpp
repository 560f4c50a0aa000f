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

std::size_t room_in(const Launch& launch) { return launch.pager().allowance() / kShareOfPrefetch; }

}  // namespace

const std::byte* Prefetch::find(std::uint64_t address, std::uint32_t& hint) {
  constexpr std::uint32_t kNear = 4;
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

// What some prefetches ask of each home.
class Prefetch::Requests {
 public:
  Requests(Launch& launch, Traffic& traffic) : launch_(launch), traffic_(traffic) {}

  Launch& launch() const { return launch_; }

  // Homes may have changed since the last launch, and its snapshot may have had more groups.
  void add(const std::shared_ptr<Prefetch>& prefetch, const workspace::OpenArray& array) {
    const std::vector<std::uint64_t> wanted = std::exchange(prefetch->addresses_, {});
    const bool is_row = prefetch->unit_ == Unit::kRow;
    prefetch->addresses_.reserve(wanted.size());
    for (std::size_t at = 0, end = 0; at < wanted.size(); at = end) {
      const workspace::BlockKey key{array.spec.slot, wanted[at] >> kOffsetBits};
      while (end < wanted.size() && wanted[end] >> kOffsetBits == key.second) ++end;
      const std::optional<NodeId> home =
          key.second < array.layout.block_count() ? launch_.workspace().home_of(key) : std::nullopt;
      const std::size_t bytes = (end - at) * prefetch->unit_bytes_;
      // A block that is mostly read is better copied, as later launches may then keep it.
      if (!home || home == launch_.host().self.node || launch_.blocks().has_kept(key) ||
          (is_row && 2 * bytes > array.shape.bytes()))
        continue;
      std::vector<Request>& requests = by_home_[*home];
      if (requests.empty() || requests.back().bytes >= kPrefetchedInReply) requests.emplace_back();
      requests.back().bytes += bytes;
      std::vector<Part>& parts = requests.back().parts;
      if (parts.empty() || parts.back().prefetch != prefetch) {
        parts.push_back({prefetch, &array});
        ++prefetch->awaited_;
      }
      parts.back().runs.emplace_back(prefetch->addresses_.size(), end - at);
      prefetch->addresses_.insert(prefetch->addresses_.end(), &wanted[at], wanted.data() + end);
    }
    const std::size_t count = prefetch->addresses_.size();
    prefetch->values_ = MutableBuffer(count * prefetch->unit_bytes_);
    prefetch->is_used_ = std::vector<std::atomic<bool>>(count);
    if (count > 0)
      traffic_.arrays[array.spec.name].elements_fetched +=
          count * (is_row ? array.spec.layout.block.back() : 1);
  }

  void send() {
    for (auto& [home, requests] : by_home_) {
      for (Request& request : requests) {
        FetchAhead message{launch_.ref()};
        for (const Part& part : request.parts) message.parts.push_back(part.packed());
        launch_.call<FetchAhead>(
            home, message,
            [&launch = launch_, parts = std::move(request.parts)](const auto& reply, Duration) {
              for (std::size_t k = 0; k < parts.size(); ++k) {
                if (k >= reply.values.size() || !parts[k].take(reply.values[k]))
                  return launch.give_up(
                      fault(Code::kInvalid, "a worker has sent a halo of the wrong size"));
              }
              launch.host().wake_threads();
            });
      }
    }
  }

 private:
  struct Part {
    std::shared_ptr<Prefetch> prefetch;
    const workspace::OpenArray* array;
    std::vector<std::pair<std::size_t, std::size_t>> runs{};  // A first position and a count.

    FetchAhead::Part packed() const {
      std::vector<std::uint64_t> wanted;
      for (const auto& [first, count] : runs) {
        const std::uint64_t* const run = &prefetch->addresses_[first];
        wanted.insert(wanted.end(), run, run + count);
      }
      if (prefetch->unit_ == Unit::kElement)
        return {array->spec.slot, false, AddressForm(*array).pack(wanted)};
      const detail::Lattice shape{.count = array->spec.layout.block};
      std::vector<FetchParts::BoxOfBlock> rows;
      for (const std::uint64_t address : wanted) {
        rows.push_back({.block = static_cast<std::uint32_t>(address >> kOffsetBits),
                        .count = {1, 1, 1, static_cast<std::uint32_t>(shape.count.back())}});
        std::ranges::copy(shape.at(static_cast<Index>(address % (std::uint64_t{1} << kOffsetBits))),
                          rows.back().first.begin());
      }
      return {array->spec.slot, true, Buffer::copy_of(std::as_bytes(std::span(rows)))};
    }

    bool take(const Buffer& values) const {
      const std::size_t size = prefetch->unit_bytes_;
      std::size_t taken = 0;
      for (const auto& [first, count] : runs) {
        if (taken + count * size > values.size()) return false;
        std::memcpy(prefetch->values_.data() + first * size, values.data() + taken, count * size);
        taken += count * size;
      }
      if (taken == values.size()) --prefetch->awaited_;
      return taken == values.size();
    }
  };
  struct Request {
    std::vector<Part> parts;
    std::size_t bytes = 0;  // Of its reply.
  };

  Launch& launch_;
  Traffic& traffic_;
  std::map<NodeId, std::vector<Request>> by_home_;
};

void Prefetches::renew(Latest& latest, Prefetch::Unit unit, Prefetch::Requests& requests) {
  const Launch& launch = requests.launch();
  const workspace::OpenArray& array = launch.array(latest.slot);
  const auto fresh = std::make_shared<Prefetch>(launch.ref());
  fresh->unit_ = unit;
  fresh->unit_bytes_ = unit == Prefetch::Unit::kRow
                           ? array.spec.layout.block.back() * array.element_size
                           : sizeof(Bits);
  fresh->most_ = std::min(room_in(launch) / (kBytesOfAddress + fresh->unit_bytes_), kMostAddresses);
  if (latest.prefetch) fresh->learn_from(*latest.prefetch);
  requests.add(fresh, array);
  latest.prefetch = fresh;
}

void Prefetches::begin(Launch& launch, Traffic& traffic) {
  if (launch.pieces() == nullptr || launch.is_serial() || launch.is_paging()) return;
  const std::lock_guard lock(mutex_);
  Prefetch::Requests requests(launch, traffic);
  bool has_any = false;
  for (auto at = latest_.lower_bound({&launch.kernel(), {}, {}}); at != latest_.end(); ++at) {
    const auto& [kernel, id, unit] = at->first;
    Latest& latest = at->second;
    if (kernel != &launch.kernel()) break;
    if (std::exchange(latest.counted, launch.ref()) == launch.ref()) continue;
    const View* const view = launch.blocks().view(latest.slot);
    if (++latest.age != latest.period || view == nullptr || view->array->spec.id != id) continue;
    renew(latest, unit, requests);
    has_any = true;
  }
  requests.send();
  if (has_any) keep_within_room(launch);
}

std::shared_ptr<Prefetch> Prefetches::of(Launch& launch, const workspace::OpenArray& array,
                                         Prefetch::Unit unit, Traffic& traffic) {
  const std::lock_guard lock(mutex_);
  Latest& latest = latest_[{&launch.kernel(), array.spec.id, unit}];
  latest.slot = array.spec.slot;
  latest.counted = launch.ref();
  if (latest.age > 0) latest.period = std::exchange(latest.age, 0);
  if (latest.prefetch && latest.prefetch->launch_ == launch.ref()) return latest.prefetch;
  Prefetch::Requests requests(launch, traffic);
  renew(latest, unit, requests);
  requests.send();
  std::shared_ptr<Prefetch> fresh = latest.prefetch;
  keep_within_room(launch);
  return fresh;
}

void Prefetches::keep_within_room(const Launch& launch) {
  std::size_t held = 0;
  for (const auto& [key, latest] : latest_) {
    Prefetch& prefetch = *latest.prefetch;
    const std::lock_guard lock(prefetch.mutex_);
    held += kBytesOfPrefetch + prefetch.values_.size() +
            kBytesOfAddress * (prefetch.addresses_.size() + prefetch.missed_.size());
  }
  if (held > kFullPrefetches * room_in(launch)) latest_.clear();
}

}  // namespace tarn::worker
