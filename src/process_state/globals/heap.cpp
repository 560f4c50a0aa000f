#include "process_state/globals/heap.hpp"

#include <malloc.h>
#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "process_state/globals/sealed_heap.hpp"
#include "process_state/globals/string_blocks.hpp"

namespace tarn::globals::heap {

constinit thread_local std::uint64_t allocations = 0;
constinit thread_local bool is_in_bodys_code = false;
constinit thread_local Tally tally;

namespace {

// Allocation starts before constructors run and goes on after destructors, so this has neither.
struct Tracker {
  std::atomic<Phase> phase = Phase::kOff;
  std::span<const Range> own_modules;
  std::span<const Range> system_modules;
  Range library;  // The module that holds this code.
  const StringCode* string_code = nullptr;
  std::mutex mutex;
  Arena* arena = nullptr;
  std::vector<Address>* freed = nullptr;
  std::set<Address>* held = nullptr;
};
constinit Tracker tracker;

struct Thread {
  bool is_main = false;
  int locks = 0;
  int untracked = 0;
  bool is_member = false;
  int frees_left = 4096;  // As a member.
};
constinit thread_local Thread this_thread;

bool is_programs(Address code) {
  return find_range(tracker.own_modules, code) != nullptr ||
         find_range(tracker.system_modules, code) != nullptr;
}

std::optional<Zone> zone_for(Address caller) {
  const Phase now = phase();
  // A worker's main thread runs no bodies.
  const bool is_mains =
      this_thread.is_main || (this_thread.is_member && this_thread.frees_left > 0);
  if (now == Phase::kOff || this_thread.locks > 0 || this_thread.untracked > 0 ||
      is_mains == (now == Phase::kInBodies))
    return std::nullopt;
  // The runtime calls the program's copies of templates, and its blocks outlast the launch.
  if (now == Phase::kInBodies && !is_in_bodys_code) return std::nullopt;
  if (find_range(tracker.own_modules, caller) != nullptr) {
    return now == Phase::kBeforeMain ? Zone::kInitialisers
           : now == Phase::kInMain   ? Zone::kMain
                                     : Zone::kBodies;
  }
  if (now == Phase::kBeforeMain)
    return tracker.library.holds(caller) ? std::nullopt : std::optional(Zone::kSystemInitialisers);
  if (find_range(tracker.system_modules, caller) == nullptr &&
      !is_programs(tracker.string_code->find_client(caller)))
    return std::nullopt;
  return now == Phase::kInMain ? Zone::kMain : Zone::kBodies;
}

}  // namespace

void begin_tracking(std::span<const Range> own_modules, std::span<const Range> system_modules) {
  tracker.system_modules = system_modules;
  tracker.own_modules = own_modules;
  tracker.library = *find_range(std::vector<Range>(modules()), address_of(&tracker));
  tracker.string_code = new StringCode;
  tracker.arena = new Arena(executable().begin);
  tracker.freed = new std::vector<Address>;
  tracker.held = new std::set<Address>;
  this_thread.is_main = true;
  const auto unlock = [] { tracker.mutex.unlock(); };
  pthread_atfork([] { tracker.mutex.lock(); }, unlock, unlock);
  enter(Phase::kBeforeMain);
}

void enter(Phase phase) {
  const Lock lock;
  tracker.freed->clear();
  tracker.held->clear();
  tracker.phase.store(phase, std::memory_order_release);
}

Phase phase() { return tracker.phase.load(std::memory_order_acquire); }

void track_like_main() { this_thread.is_main |= phase() == Phase::kInMain; }

TrackedLikeMain::TrackedLikeMain() : was_main_(this_thread.is_main) { track_like_main(); }

TrackedLikeMain::~TrackedLikeMain() { this_thread.is_main = was_main_; }

void track_as_member() { this_thread.is_member = true; }

Untracked::Untracked() { ++this_thread.untracked; }
Untracked::~Untracked() { --this_thread.untracked; }

Lock::Lock() {
  if (this_thread.locks++ == 0) tracker.mutex.lock();
}

Lock::~Lock() {
  if (--this_thread.locks == 0) tracker.mutex.unlock();
}

Arena& Lock::arena() const { return *tracker.arena; }

const std::vector<Address>& Lock::freed() const { return *tracker.freed; }

std::set<Address>& Lock::held() const { return *tracker.held; }

bool is_for_own_code(const void* caller) {
  const auto is_own = [](Address code) { return find_range(tracker.own_modules, code) != nullptr; };
  return tracker.string_code != nullptr &&
         (is_own(address_of(caller)) ||
          is_own(tracker.string_code->find_client(address_of(caller))));
}

bool is_tracked(Address address) {
  return Arena::may_hold(address) && tracker.arena != nullptr && tracker.arena->holds(address);
}

std::size_t size_of(const void* block) {
  const Lock lock;
  return lock.arena()
      .find(address_of(block))
      .value_or(lock.arena().slot_of(address_of(block)))
      .size();
}

// Tracked blocks are left out, as only a serial loop has them, and it suspends nothing.
void Tally::add(void* block, const void* caller) {
  if (!is_counting) return;
  bytes += malloc_usable_size(block);
  if (watcher != nullptr) watcher->note_allocated(block, caller);
}

void Tally::remove(void* block) {
  forget(block);
  if (is_counting && bytes > 0) bytes -= std::min(bytes, malloc_usable_size(block));
}

void* allocate(std::size_t size, std::size_t alignment, const void* caller) {
  if (SealedHeap* sealed = SealedHeap::filling) [[unlikely]]
    return sealed->allocate(size, alignment);
  if (const std::optional<Zone> zone = zone_for(address_of(caller))) {
    const Lock lock;
    if (const auto block = lock.arena().allocate(*zone, size, alignment)) {
      if (is_in_bodys_code) tracker.held->insert(block->begin);
      // Text that main has read must not crowd out the tables that bodies use.
      if (*zone == Zone::kMain && !is_programs(address_of(caller)))
        lock.arena().mark_as_text(block->begin);
      if (*zone == Zone::kMain && !this_thread.is_main) lock.arena().put_last(block->begin);
      return block->area().data();
    }
  }
  void* block = nullptr;
  if (alignment <= alignof(std::max_align_t)) {
    block = std::malloc(size);
  } else if (posix_memalign(&block, alignment, size) != 0) {
    return nullptr;
  }
  tally.add(block, caller);
  return block;
}

void release(void* block) {
  if (SealedHeap::in_use != nullptr && SealedHeap::in_use->holds(block)) return;
  if (!is_tracked(address_of(block))) {
    tally.remove(block);
    return std::free(block);
  }
  const Lock lock;
  if (this_thread.is_member && this_thread.frees_left > 0) --this_thread.frees_left;
  tracker.held->erase(address_of(block));
  if (!lock.arena().release(address_of(block)) && phase() >= Phase::kInMain)
    tracker.freed->push_back(address_of(block));
}

}  // namespace tarn::globals::heap
