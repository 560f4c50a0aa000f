#include "process_state/globals/arena.hpp"

#include <sys/mman.h>
#include <xxhash.h>

#include <bit>
#include <cstring>

extern "C" [[gnu::weak]] void __lsan_register_root_region(const void* begin, std::size_t size);

namespace tarn::globals {
namespace {

constexpr std::size_t kMostAlignment = std::size_t{2} << 20;
constexpr std::size_t kLeastMappedBytes = std::size_t{64} << 10;
// Free slots keep their memory while they are small, or have no more than this in their region.
constexpr std::size_t kMostIdleBytes = std::size_t{32} << 20;

}  // namespace

Arena::Arena(std::uint64_t seed)
    : base_(kLowest + XXH3_64bits(&seed, sizeof seed) %
                          ((kHighest - kLowest - kBytes) / kMostAlignment) * kMostAlignment) {}

Range Arena::slot_of(Address address) const {
  const Address begin = begin_of(index_of(address)) + (number_of(address) << bits_of(address));
  return {begin, begin + (Address{1} << bits_of(address))};
}

std::optional<Range> Arena::allocate(Zone zone, std::size_t size, std::size_t alignment) {
  if (size >= (std::size_t{1} << kRegionBits) - sizeof(Word) || alignment > kMostAlignment)
    return std::nullopt;
  size = round_up(size);
  const std::size_t bits =
      std::bit_width(std::max({size, alignment - 1, alignof(std::max_align_t) - 1}));
  const std::size_t index = static_cast<std::size_t>(zone) * kSizes + bits;
  auto& [slots, free, mapped_bytes] = regions_[index];
  while (!free.empty() && slots[free.back()].live) free.pop_back();
  const Address begin = begin_of(index) + ((free.empty() ? slots.size() : free.back()) << bits);
  if (index_of(begin) != index) return std::nullopt;
  const std::size_t number = number_of(begin);
  const bool dirty = number < slots.size() && slots[number].dirty;
  if (!claim({begin, begin + size})) return std::nullopt;
  if (!free.empty()) free.pop_back();
  if (dirty) std::memset(reinterpret_cast<void*>(begin), 0, size);
  return Range{begin, begin + size};
}

bool Arena::claim(const Range& block) {
  if (!holds(block.begin) || bits_of(block.begin) < 4) return false;
  const Range slot = slot_of(block.begin);
  if (block.begin != slot.begin || block.size() >= slot.size() || live_slot(block.begin) ||
      !map(block.begin))
    return false;
  Region& region = regions_[index_of(block.begin)];
  for (std::size_t k = region.slots.size(); k < number_of(block.begin); ++k)
    region.free.push_back(static_cast<std::uint32_t>(k));
  region.slots.resize(std::max(region.slots.size(), number_of(block.begin) + 1));
  slot_at(block.begin) = {static_cast<std::uint32_t>(block.size()), true, false, true};
  return true;
}

bool Arena::release(Address block) {
  if (live_slot(block) == nullptr || is_pinned(block)) return false;
  Region& region = regions_[index_of(block)];
  region.free.push_back(static_cast<std::uint32_t>(number_of(block)));
  const std::size_t bytes = slot_of(block).size();
  const bool keep = bytes < kLeastMappedBytes || region.free.size() * bytes <= kMostIdleBytes ||
                    madvise(reinterpret_cast<void*>(block), bytes, MADV_DONTNEED) != 0;
  slot_at(block) = {.dirty = keep};
  return true;
}

void Arena::forget_history(Zone zone) {
  for (Region& region :
       std::span(regions_).subspan(static_cast<std::size_t>(zone) * kSizes, kSizes)) {
    region.free.clear();
    for (std::size_t number = region.slots.size(); number-- > 0;) {
      if (!region.slots[number].live) region.free.push_back(static_cast<std::uint32_t>(number));
    }
  }
}

std::optional<Range> Arena::find(Address pointer) const {
  const Slot* slot = live_slot(pointer);
  if (slot == nullptr) return std::nullopt;
  const Address begin = slot_of(pointer).begin;
  return Range{begin, begin + slot->size};
}

std::vector<Range> Arena::blocks_in(Zone zone) const {
  std::vector<Range> blocks;
  for (std::size_t bits = 0; bits < kSizes; ++bits) {
    const std::size_t index = static_cast<std::size_t>(zone) * kSizes + bits;
    for (std::size_t number = 0; number < regions_[index].slots.size(); ++number) {
      if (const auto block = find(begin_of(index) + (number << bits))) blocks.push_back(*block);
    }
  }
  return blocks;
}

void Arena::pin(Address block, bool pinned) { slot_at(block).pinned = pinned; }

bool Arena::is_pinned(Address block) const {
  const Slot* slot = live_slot(block);
  return slot != nullptr && slot->pinned;
}

bool Arena::map(Address slot) {
  std::size_t& mapped = regions_[index_of(slot)].mapped_bytes;
  const Address begin = begin_of(index_of(slot));
  const std::size_t needed = slot_of(slot).end - begin;
  if (needed <= mapped) return true;
  const Range more{begin + mapped, begin + std::max(std::bit_ceil(needed), kLeastMappedBytes)};
  if (!map_if_free(more, PROT_READ | PROT_WRITE)) return false;
  if (__lsan_register_root_region != nullptr)
    __lsan_register_root_region(more.area().data(), more.size());
  mapped += more.size();
  return true;
}

const Arena::Slot* Arena::live_slot(Address address) const {
  if (!holds(address)) return nullptr;
  const std::vector<Slot>& slots = regions_[index_of(address)].slots;
  const std::size_t number = number_of(address);
  return number < slots.size() && slots[number].live ? &slots[number] : nullptr;
}

Arena::Slot& Arena::slot_at(Address address) {
  return regions_[index_of(address)].slots[number_of(address)];
}

}  // namespace tarn::globals
