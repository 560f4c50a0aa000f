// The states that the caller and a worker have in common without being told.
#pragma once

#include <array>

#include "process_state/globals/changes.hpp"

namespace tarn::globals {

// A state from which changes are counted: the globals as they were loaded, except that some tables
// are as the static initialisers left them.
struct Origin {
  std::vector<Snapshot::Part> parts;
  std::size_t table_parts = 0;  // The tables' come first.
  std::vector<Range> blocks;    // The tables' heap blocks, sorted.
  // Equal in two processes if their initialisers gave the same tables.
  std::uint64_t fingerprint = 0;
};

struct Start {
  Snapshot loaded;   // The globals before the static initialisers.
  Snapshot started;  // The globals after them, and then `blocks`.
  // The heap blocks that the initialisers left or the globals led to, sorted. They are never freed.
  std::vector<Range> blocks;
  std::vector<Range> own_modules;     // Sorted.
  std::vector<Range> system_modules;  // Those of kind kSystem, sorted.
  std::vector<Range> linked_modules;  // All that were loaded with the program, sorted.
  std::uint64_t build = 0;            // Tells builds of those modules apart.
  bool has_threads = false;       // The initialisers have left some running, besides OpenBLAS's.
  std::array<Origin, 3> origins;  // By Tables.

  const Origin& origin(Tables tables) const { return origins.at(static_cast<std::size_t>(tables)); }
};

// Valid after mark_start().
const Start& start();
// False before mark_load(), and in a process without an executable of its own.
bool has_started();

}  // namespace tarn::globals
