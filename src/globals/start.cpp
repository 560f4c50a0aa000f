#include "globals/start.hpp"

#include <absl/container/flat_hash_set.h>
#include <dlfcn.h>
#include <xxhash.h>

#include "globals/globals.hpp"
#include "globals/heap.hpp"

namespace tarn::globals {
namespace {

// If the static initialisers wrote no more than this, their results travel with every launch.
constexpr std::size_t kMaxInitialisedBytes = std::size_t{16} << 10;

Start* state = nullptr;  // Never destroyed, since destructors of globals may launch loops.

// A library's constructors run before the executable's.
[[gnu::constructor]] void mark_load() {
  state = new Start{.loaded = Snapshot(global_areas())};
  heap::enter(heap::Phase::kBeforeMain);
  // An interpreter that opens the library later has no start to wait for.
  if (dlsym(dlopen(nullptr, RTLD_LAZY), "__wrap_malloc") == nullptr) heap::enter(heap::Phase::kOff);
}

// A block's id comes from the path to it, so it doesn't depend on what else was allocated.
std::vector<Range> reachable_blocks(const heap::Lock& lock) {
  std::vector<Range> blocks;
  absl::flat_hash_set<Address> seen;
  const auto follow = [&](Area area, std::size_t index, std::uint64_t area_id) {
    const Word word = read_word(area[index]);
    auto block = may_be_pointer(word) ? heap::find(lock, word) : std::nullopt;
    if (!block || !seen.insert(block->begin).second) return;
    block->id = XXH3_64bits_withSeed(&index, sizeof index, area_id);
    blocks.push_back(*block);
  };
  std::uint64_t area_id = 0;
  for (const Snapshot::Part& part : state->loaded.parts()) {
    for_each_difference(part.live, part.saved, [&](std::size_t begin, std::size_t end) {
      for (std::size_t i = begin; i < end; ++i) follow(part.live, i, area_id);
    });
    ++area_id;
  }
  for (std::size_t next = 0; next < blocks.size();) {
    const Range block = blocks[next++];
    for (std::size_t i = 0; i < block.area().size(); ++i) follow(block.area(), i, block.id);
  }
  std::ranges::sort(blocks);
  return blocks;
}

std::size_t initialised_bytes() {
  std::size_t bytes = 0;
  for (const Snapshot::Part& part : state->loaded.parts()) {
    for_each_difference(part.live, part.saved, [&](std::size_t begin, std::size_t end) {
      bytes += (end - begin) * sizeof(Word);
    });
  }
  for (const Range& block : state->blocks) bytes += block.size();
  return bytes;
}

// Makes `loaded` hold this process's own pointers to things which can't travel. Returns false if a
// heap block holds one, since a copy of that block would be worse than the worker's own.
bool keep_own_pointers() {
  const std::vector<Range> libraries = modules();
  const auto is_own = [&](const Word& slot) {
    const Word word = read_word(slot);
    return may_be_pointer(word) && find_range(libraries, word) == nullptr &&
           find_range(state->blocks, word) == nullptr && is_mapped(word);
  };
  for (const Snapshot::Part& part : state->loaded.parts()) {
    for_each_difference(part.live, part.saved, [&](std::size_t begin, std::size_t end) {
      for (std::size_t i = begin; i < end; ++i) {
        if (is_own(part.live[i])) part.saved[i] = read_word(part.live[i]);
      }
    });
  }
  return std::ranges::none_of(
      state->blocks, [&](const Range& block) { return std::ranges::any_of(block.area(), is_own); });
}

}  // namespace

void mark_start() {
  const heap::Lock lock;
  state->blocks = reachable_blocks(lock);
  std::vector<Area> areas = state->loaded.areas();
  for (const Range& block : state->blocks) {
    heap::pin(lock, block);
    areas.push_back(block.area());
  }
  state->started = Snapshot(areas);
  // Without the tracker, a change inside a block would go unseen. Counting from the load, with no
  // pointers kept, makes every use of such a block an error.
  if (!heap::sees_allocations() ||
      (initialised_bytes() <= kMaxInitialisedBytes && keep_own_pointers())) {
    state->origin = Origin::kLoaded;
  }
  heap::enter(heap::Phase::kInMain);
}

const Start& start() { return *state; }

}  // namespace tarn::globals
