#include "worker/globals/heap.hpp"

#include <pthread.h>

#include <atomic>
#include <cstring>
#include <map>
#include <mutex>

namespace tarn::globals::heap {
namespace {

// Bounds what tracking costs a program that holds a great many small blocks.
constexpr std::size_t kMaxLateBlocks = std::size_t{1} << 15;
constexpr int kFilterBits = 16;

struct Block {
  std::size_t size = 0;
  bool pinned = false;
};

// Allocation starts before constructors run and goes on after destructors, so this has neither.
struct Tracker {
  std::atomic<Phase> phase = Phase::kOff;
  std::span<const Range> own_modules;
  Range library;  // The module that holds this code.
  std::mutex mutex;
  std::map<Address, Block>* blocks = nullptr;
  std::atomic<std::size_t> room = 0;  // How many more blocks may be tracked in main.
  // Counts tracked blocks by a hash of their address, so that most frees take no lock.
  std::array<std::atomic<std::uint32_t>, std::size_t{1} << kFilterBits> filter{};
};
constinit Tracker tracker;

struct Thread {
  bool is_main = false;
  int locks = 0;
};
constinit thread_local Thread this_thread;

std::atomic<std::uint32_t>& filter_of(Address block) {
  return tracker.filter[(block * 0x9e3779b97f4a7c15) >> (64 - kFilterBits)];
}

bool may_be_tracked(const void* block) {
  return filter_of(address_of(block)).load(std::memory_order_relaxed) != 0 &&
         this_thread.locks == 0;
}

bool should_track(std::size_t size, Address caller) {
  const Phase now = phase();
  if (now == Phase::kOff) return false;
  const bool wanted = now == Phase::kBeforeMain
                          ? !tracker.library.holds(caller)
                          : find_range(tracker.own_modules, caller) != nullptr &&
                                size <= kMaxLateBlockBytes &&
                                tracker.room.load(std::memory_order_relaxed) > 0;
  return wanted && this_thread.is_main && this_thread.locks == 0;
}

Block& add(const Lock& /*lock*/, Address begin, std::size_t size) {
  const auto [entry, is_new] = tracker.blocks->insert_or_assign(begin, Block{size});
  if (is_new) filter_of(begin).fetch_add(1, std::memory_order_relaxed);
  return entry->second;
}

void* allocate_plain(std::size_t size, std::size_t alignment) {
  if (alignment <= alignof(std::max_align_t)) return std::malloc(size);
  void* block = nullptr;
  return posix_memalign(&block, alignment, size) == 0 ? block : nullptr;
}

void* allocate_zeros(std::size_t size, std::size_t alignment) {
  if (alignment <= alignof(std::max_align_t)) return std::calloc(size, 1);
  void* block = allocate_plain(size, alignment);
  return block != nullptr ? std::memset(block, 0, size) : nullptr;
}

}  // namespace

void begin_tracking(std::span<const Range> own_modules) {
  tracker.own_modules = own_modules;
  tracker.library = *find_range(std::vector<Range>(modules()), address_of(&tracker));
  tracker.blocks = new std::map<Address, Block>;
  this_thread.is_main = true;
  const auto unlock = [] { tracker.mutex.unlock(); };
  pthread_atfork([] { tracker.mutex.lock(); }, unlock, unlock);
  enter(Phase::kBeforeMain);
}

void enter(Phase phase) {
  tracker.room = kMaxLateBlocks;
  tracker.phase.store(phase, std::memory_order_release);
}

Phase phase() { return tracker.phase.load(std::memory_order_acquire); }

Lock::Lock() {
  if (this_thread.locks++ == 0) tracker.mutex.lock();
}

Lock::~Lock() {
  if (--this_thread.locks == 0) tracker.mutex.unlock();
}

std::optional<Range> find(const Lock& /*lock*/, Address pointer) {
  auto entry = tracker.blocks->upper_bound(pointer);
  if (entry == tracker.blocks->begin()) return std::nullopt;
  --entry;
  const Range block{entry->first, entry->first + entry->second.size};
  return block.holds(pointer) ? std::optional(block) : std::nullopt;
}

void pin(const Lock& lock, const Range& block) {
  add(lock, block.begin, block.size()).pinned = true;
}

void forget(const Lock& /*lock*/, const Range& block) {
  if (tracker.blocks->erase(block.begin) == 0) return;
  filter_of(block.begin).fetch_sub(1, std::memory_order_relaxed);
}

void* allocate(std::size_t size, std::size_t alignment, const void* caller) {
  if (!should_track(size, address_of(caller))) return allocate_plain(size, alignment);
  const std::size_t rounded = (size + sizeof(Word) - 1) & ~(sizeof(Word) - 1);
  // The spare byte keeps a pointer to the end from being one to the next block.
  void* block = rounded >= size ? allocate_zeros(rounded + 1, alignment) : nullptr;
  if (block != nullptr) {
    const Lock lock;
    add(lock, address_of(block), rounded);
    --tracker.room;
  }
  return block;
}

void release(void* block) {
  if (may_be_tracked(block)) {
    const Lock lock;
    const auto entry = tracker.blocks->find(address_of(block));
    if (entry != tracker.blocks->end()) {
      if (entry->second.pinned) return;
      forget(lock, {address_of(block)});
      ++tracker.room;
    }
  }
  std::free(block);
}

std::optional<std::size_t> tracked_size(const void* block) {
  if (!may_be_tracked(block)) return std::nullopt;
  const Lock lock;
  const auto entry = tracker.blocks->find(address_of(block));
  return entry != tracker.blocks->end() ? std::optional(entry->second.size) : std::nullopt;
}

}  // namespace tarn::globals::heap
