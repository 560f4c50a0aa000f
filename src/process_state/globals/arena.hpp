// Memory for the heap blocks that a global may own, at the same addresses in a caller and its
// workers. Each zone has a region for each power of two, made of slots of that size.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "process_state/globals/address_space.hpp"

namespace tarn::globals {

// Who allocated a block. A worker has blocks of its own in every zone but main's.
enum class Zone : std::uint8_t { kInitialisers, kSystemInitialisers, kMain, kBodies };

class Arena {
 public:
  // Equal seeds give equal addresses.
  explicit Arena(std::uint64_t seed);

  // Any thread may call these five at any time.
  static bool may_hold(Address address) { return address - kLowest < kHighest - kLowest; }
  bool holds(Address address) const { return address - base_ < kBytes; }
  Zone zone_of(Address address) const { return Zone(index_of(address) / kSizes); }
  Range slot_of(Address address) const;
  std::size_t size_of_slot(Address address) const { return std::size_t{1} << bits_of(address); }

  // The block starts as zeros, so that it holds no stale pointers. It is a whole number of words,
  // and a pointer to its end is not one to the next block.
  std::optional<Range> allocate(Zone zone, std::size_t size, std::size_t alignment);
  // Makes a block that another process allocated one of this process's. False if its slot is taken.
  bool claim(const Range& block);
  // False, with no effect, if the block is pinned or was never this process's.
  bool release(Address block);
  // From now on, the zone's new addresses depend only on which blocks it has, and not on its past.
  void forget_history(Zone zone);

  std::optional<Range> find(Address pointer) const;
  std::vector<Range> blocks_in(Zone zone) const;

  void pin(Address block, bool pinned = true);
  bool is_pinned(Address block) const;

  // Such a block of main's travels only in the room that the others leave.
  void put_last(Address block) { slot_at(block).last = true; }
  bool comes_last(Address block) const { return live_slot(block)->last; }
  // Strings and paths that the C++ library has filled come after even those.
  void mark_as_text(Address block) { slot_at(block).text = true; }
  bool is_text(Address block) const { return live_slot(block)->text; }

  // Makes sure that there is memory at the slot.
  bool map(Address slot);

 private:
  static constexpr int kRegionBits = 31;
  static constexpr std::size_t kSizes = kRegionBits + 1;
  static constexpr std::size_t kRegions = 4 * kSizes;
  static constexpr Address kBytes = Address{kRegions} << kRegionBits;
  // Linux puts nothing here, just below the executables, and the sanitizers allow it.
  static constexpr Address kLowest = 0x5500'0000'0000;
  static constexpr Address kHighest = 0x5555'0000'0000;

  struct Slot {
    std::uint32_t size = 0;
    bool live = false;
    bool pinned = false;
    bool dirty = false;
    bool last : 1 = false;
    bool text : 1 = false;
  };
  struct Region {
    std::vector<Slot> slots;
    std::vector<std::uint32_t> free;  // Some may have been claimed since.
    std::size_t mapped_bytes = 0;
  };

  std::size_t index_of(Address address) const { return (address - base_) >> kRegionBits; }
  std::size_t bits_of(Address address) const { return index_of(address) % kSizes; }
  Address begin_of(std::size_t region) const { return base_ + (region << kRegionBits); }
  std::size_t number_of(Address address) const {
    return (address - begin_of(index_of(address))) >> bits_of(address);
  }
  const Slot* live_slot(Address address) const;
  Slot& slot_at(Address address);

  const Address base_;
  std::array<Region, kRegions> regions_;
};

}  // namespace tarn::globals
