#include "process_state/globals/start.hpp"

#include <absl/container/flat_hash_set.h>
#include <sys/single_threaded.h>
#include <sys/stat.h>

#include "process_state/globals/addresses.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/heap.hpp"
#include "process_state/globals/hooks.hpp"
#include "process_state/globals/linear_algebra.hpp"
#include "process_state/globals/linking.hpp"
#include "process_state/globals/system_libraries.hpp"
#include "process_state/globals/tables.hpp"
#include "process_state/globals/variables.hpp"

namespace tarn::globals {
namespace {

// The smallest of the initialisers' results, up to this much in all, travel with every launch.
constexpr std::size_t kSmallTablesBytes = std::size_t{16} << 10;
constexpr std::size_t kHugeTableBytes = std::size_t{1} << 20;

Start* state = nullptr;  // Never destroyed, since destructors of globals may launch loops.

// Gives `blocks`, and those that they or the variables lead to.
std::vector<Range> reachable_blocks(const heap::Lock& lock, const Snapshot& loaded,
                                    std::vector<Range> blocks = {}) {
  absl::flat_hash_set<Address> seen;
  for (const Range& block : blocks) seen.insert(block.begin);
  const auto follow = [&](Area area) {
    for (const Word& word : area) {
      const auto block = lock.arena().find(read_word(word));
      if (block && seen.insert(block->begin).second) blocks.push_back(*block);
    }
  };
  for (const Snapshot::Part& part : loaded.parts()) {
    for_each_difference(part.live, part.saved, [&](std::size_t begin, std::size_t end) {
      follow(part.live.subspan(begin, end - begin));
    });
  }
  for (std::size_t next = 0; next < blocks.size();) follow(blocks[next++].area());
  std::ranges::sort(blocks);
  return blocks;
}

// The long stretches that the initialisers wrote in static arrays, and then the heap blocks.
std::vector<Piece> initialised_pieces() {
  std::vector<Piece> pieces;
  const std::size_t areas = state->loaded.parts().size();
  for (std::size_t area = 0; area < areas; ++area) {
    const auto [live, saved] = state->started.parts()[area];
    for (const Snapshot::Part& stretch : changed_stretches({state->loaded.parts()[area]})) {
      const Range pages = inner_pages(stretch.live);
      if (pages.size() == 0) continue;
      const auto first = static_cast<std::size_t>(pages.area().data() - live.data());
      pieces.push_back({pages, saved.subspan(first, pages.area().size()), false});
    }
  }
  for (std::size_t i = 0; i < state->blocks.size(); ++i)
    pieces.push_back({state->blocks[i], state->started.parts()[areas + i].saved, true});
  return pieces;
}

Origin origin_with(std::span<const Table> tables) {
  Origin origin;
  std::vector<Piece> pages;
  for (const Table& table : tables) {
    origin.fingerprint += table.fingerprint;
    for (const Piece& piece : table.pieces) {
      origin.parts.push_back({piece.area(), piece.saved});
      piece.is_block ? origin.blocks.push_back(piece) : pages.push_back(piece);
    }
  }
  origin.table_parts = origin.parts.size();
  std::ranges::sort(origin.blocks);
  std::ranges::sort(pages, {}, &Range::begin);
  for (auto [live, saved] : state->loaded.parts()) {
    for (const Piece& piece : pages) {
      if (piece.begin < range_of(live).begin || piece.end > range_of(live).end) continue;
      const auto before = static_cast<std::size_t>(piece.area().data() - live.data());
      origin.parts.push_back({live.first(before), saved.first(before)});
      live = live.subspan(before + piece.saved.size());
      saved = saved.subspan(before + piece.saved.size());
    }
    origin.parts.push_back({live, saved});
  }
  return origin;
}

}  // namespace

void mark_load() {
  take_callers_addresses();
  // This byte may share a word with the program's variables, and be restored with them. While it
  // was set, a worker's threads would count references without atomic instructions.
  __libc_single_threaded = 0;
  state = new Start{.loaded = Snapshot(global_areas()),
                    .own_modules = own_modules(),
                    .linked_modules = modules()};
  for (const SystemLibrary& library : list_system_libraries())
    state->system_modules.push_back(library.range);
  std::ranges::sort(state->system_modules);
  for (const Range& module : state->own_modules) state->build += module.id;
  std::ranges::sort(state->own_modules);
  heap::begin_tracking(state->own_modules, state->system_modules);
  track_fortran_results();
}

void mark_start() {
  const heap::Lock lock;
  struct stat threads {};  // Linux counts them in the folder's links, after the usual two.
  state->has_threads = stat("/proc/self/task", &threads) == 0 &&
                       threads.st_nlink > 2 + LinearAlgebra::of_this_process().threads;
  redirect_malloc();
  for (const SystemLibrary& library : system_libraries()) {
    // A worker may overwrite these with the caller's.
    for (const Range& block : reachable_blocks(lock, library.loaded)) lock.arena().pin(block.begin);
    if (!has_callers_addresses()) apply_redirects(library.object);
  }
  // A pointer may be offset or disguised, so any of the program's blocks may be in use.
  state->blocks =
      reachable_blocks(lock, state->loaded, lock.arena().blocks_in(Zone::kInitialisers));
  std::vector<Area> areas = state->loaded.areas();
  for (const Range& block : state->blocks) {
    lock.arena().pin(block.begin);
    areas.push_back(block.area());
  }
  state->started = Snapshot(areas);

  const std::vector<Table> tables = join_into_tables(initialised_pieces());
  std::size_t total = 0;
  const auto large = std::ranges::find_if(
      tables, [&](const Table& table) { return (total += table.bytes) > kSmallTablesBytes; });
  const auto huge = std::ranges::find_if(
      tables, [](const Table& table) { return table.bytes > kHugeTableBytes; });
  state->origins = {origin_with({large, tables.end()}), origin_with({huge, tables.end()}),
                    origin_with({})};
  heap::enter(has_callers_addresses() ? heap::Phase::kOff : heap::Phase::kInMain);
}

bool has_started() { return state != nullptr; }

const Start& start() { return *state; }

}  // namespace tarn::globals
