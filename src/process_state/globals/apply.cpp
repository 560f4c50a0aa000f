#include <sys/mman.h>

#include "process_state/globals/addresses.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/heap.hpp"
#include "process_state/globals/library_guard.hpp"
#include "process_state/globals/protection.hpp"
#include "process_state/globals/start.hpp"
#include "process_state/globals/symbols.hpp"
#include "process_state/globals/system_libraries.hpp"
#include "process_state/globals/writes.hpp"

extern "C" [[gnu::weak]] std::size_t __sanitizer_get_allocated_size(const volatile void* block);

namespace tarn::globals {
namespace {

Status malformed() { return fault(Code::kInvalid, "the caller's globals arrived malformed"); }

Status too_large() {
  return fault(Code::kInvalid,
               "a worker has no room for the global variables that the program changed. Keep "
               "large data in a tarn::Array");
}

Status addresses_in_use() {
  return fault(Code::kInvalid,
               "a worker can't have addresses that the program's globals use. Turn on address "
               "randomisation on the nodes (sysctl kernel.randomize_va_space=2), and lift any "
               "limit on virtual memory (ulimit -v)");
}

Status other_tables() {
  return fault(Code::kOtherTables,
               "the initialiser of a large global gives other values in a worker, perhaps because "
               "it reads the environment or a file. Pass that data to the loop as an argument");
}

Status check_start(const Changes& changes) {
  if (changes.tables > Tables::kNone) return malformed();
  if (changes.build != start().build) {
    return fault(Code::kInvalid,
                 "a node has another build of one of the program's shared libraries. Put the same "
                 "file at the same path on every node, or link it into the program");
  }
  if (!has_callers_addresses()) return addresses_in_use();
  return changes.fingerprint == start().origin(changes.tables).fingerprint ? Status{}
                                                                           : other_tables();
}

// One capture, in place in the worker.
class Installation {
 public:
  Installation() = default;
  Installation(const Installation&) = delete;
  Installation& operator=(const Installation&) = delete;

  ~Installation() {
    protection_.reset();
    for (const Range& pages : mapped_) munmap(pages.area().data(), pages.size());
  }

  Status install(Arena& arena, const Changes& changes, Access access) {
    if (Status status = check_start(changes); !status.ok()) return status;
    if (Status status = admit_libraries(changes); !status.ok()) return status;
    if (!keep_clear_of(changes.foreign)) return addresses_in_use();
    mirror(arena, changes.taken);
    if (Status status = make_room(arena, changes); !status.ok()) return status;

    const Origin& origin = start().origin(changes.tables);
    std::vector<Range> variables = origin.blocks;
    for (const auto* more : {&changes.blocks, &changes.pages})
      variables.insert(variables.end(), more->begin(), more->end());
    for (const Area area : start().loaded.areas()) variables.push_back(range_of(area));
    for (const SystemLibrary& library : system_libraries()) {
      if (!library.travels) continue;
      for (const Area area : library.loaded.areas()) variables.push_back(range_of(area));
      restore(library.loaded.parts());
    }
    std::ranges::sort(variables);
    restore(origin.parts);
    const auto is_variable = [&](const Range& place) {
      const Range* around = find_range(variables, place.begin);
      return around != nullptr && around->covers(place);
    };
    if (!changes.runs.write(is_variable)) return malformed();
    for (const Range& pages : changes.withheld) {
      if (!arena.holds(pages.begin) && !is_variable(pages)) return malformed();
    }
    if (!protection_.emplace(std::move(variables), changes.withheld, access == Access::kRead)
             .holds())
      return too_large();
    if (access == Access::kRead) return {};
    std::vector<Area> areas;
    for (const Range& range : readable_variables()) areas.push_back(range.area());
    installed_ = Snapshot(areas);
    return {};
  }

  // Empty unless bodies may write.
  const Snapshot& installed() const { return installed_; }

 private:
  bool map(const Range& pages, int protection) {
    const bool is_free = map_if_free(pages, protection);
    if (is_free) mapped_.push_back(pages);
    return is_free;
  }

  // A pointer to what doesn't travel must fault. A sanitizer has its heap at the same addresses in
  // every process, and is left to report such a pointer itself.
  bool keep_clear_of(const std::vector<Range>& foreign) {
    return std::ranges::all_of(foreign, [&](const Range& mapping) {
      return is_callers(mapping) || map(mapping, PROT_NONE) ||
             __sanitizer_get_allocated_size != nullptr;
    });
  }

  // The caller's blocks are pinned, and those that bodies here still hold are not. One of those may
  // lie where the caller has since been left another worker's, and then a new worker must take
  // over.
  static void mirror(Arena& arena, const std::vector<Range>& taken) {
    for (const Range& block : arena.blocks_in(Zone::kBodies)) {
      if (!arena.is_pinned(block.begin)) continue;
      arena.pin(block.begin, false);
      arena.release(block.begin);
    }
    for (const Range& block : taken) {
      if (!arena.claim(block)) std::_Exit(EXIT_FAILURE);
      arena.pin(block.begin);
    }
    // A body may order or hash its pointers, so a replay must give it the same ones.
    arena.forget_history(Zone::kBodies);
  }

  Status make_room(Arena& arena, const Changes& changes) {
    for (const Range& block : changes.blocks) {
      if (!arena.holds(block.begin) || !arena.slot_of(block.begin).covers(block))
        return malformed();
      // It would overwrite what a system library keeps for itself.
      if (arena.zone_of(block.begin) == Zone::kSystemInitialisers && arena.find(block.begin) &&
          !arena.is_pinned(block.begin))
        return other_tables();
      if (!arena.map(block.begin)) return too_large();
    }
    for (const Range& pages : changes.withheld) {
      if (arena.holds(pages.begin) && !arena.map(pages.begin)) return too_large();
    }
    for (const Range& pages : changes.pages) {
      if (!arena.holds(pages.begin) || arena.zone_of(pages.begin) != Zone::kMain)
        return malformed();
      if (!map(pages, PROT_READ | PROT_WRITE)) return too_large();
    }
    return {};
  }

  std::vector<Range> mapped_;
  std::optional<Protection> protection_;
  Snapshot installed_;
};

// Guarded by the heap's lock.
struct Worker {
  std::optional<Installation> installation;
  std::optional<Buffer> read_only;  // What is installed, if bodies can't have changed it.
  std::vector<ExitCall> exit_calls;
};
Worker& worker = *new Worker;

Result<Writes> find_writes(const heap::Lock& lock, const Context& context) {
  if (!worker.installation) return Writes{};
  return collect_writes(lock, worker.installation->installed(), context, worker.exit_calls);
}

Buffer encoded(const Writes& writes) {
  return writes.empty() ? Buffer() : wire::encode_flat(writes);
}

}  // namespace

bool is_applied(const Buffer& captured, Access access) {
  const heap::Lock lock;
  if (captured.empty()) return heap::phase() == heap::Phase::kOff;
  return (access == Access::kRead && worker.read_only == captured && first_write() == nullptr &&
          check_libraries().ok());
}

Status apply(const Buffer& captured, Access access) {
  heap::enter(heap::Phase::kOff);
  if (captured.empty()) return {};
  const heap::Lock lock;
  worker.read_only.reset();
  worker.exit_calls.clear();
  Installation& installation = worker.installation.emplace();
  const auto changes = wire::decode<Changes>(captured);
  if (!changes) return malformed();
  if (Status status = installation.install(lock.arena(), *changes, access); !status.ok())
    return status;
  if (access == Access::kRead) {
    worker.read_only = Buffer::copy_of(captured.bytes());
  } else {
    heap::enter(heap::Phase::kInBodies);
  }
  return {};
}

Result<Buffer> written(const Context& context) {
  const heap::Lock lock;
  const Result<Writes> writes = find_writes(lock, context);
  if (!writes.ok()) return writes.status();
  for (const Range& block : writes->allocated.places) lock.arena().pin(block.begin);
  return encoded(*writes);
}

Result<Buffer> written_so_far(const Context& context) {
  const heap::Lock lock;
  const Result<Writes> writes = find_writes(lock, context);
  if (!writes.ok()) return writes.status();
  return encoded(*writes);
}

bool leave_exit_call(const ExitCall& call) {
  const heap::Lock lock;
  if (heap::phase() != heap::Phase::kInBodies) return false;
  // Any other function is one of another build of the C++ library, and only frees memory.
  if (is_callers({call.function, call.function + 1})) worker.exit_calls.push_back(call);
  return true;
}

const void* first_write_beside(std::span<const void* const> guards) {
  const heap::Lock lock;
  if (!worker.installation) return nullptr;
  return reinterpret_cast<const void*>(first_change(worker.installation->installed(), guards));
}

bool is_static(const void* address) {
  const heap::Lock lock;
  return worker.installation && is_in_travelling_module(address_of(address));
}

std::string describe(const void* address) { return describe_variable(address_of(address)); }

}  // namespace tarn::globals
