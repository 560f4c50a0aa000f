#include "process_state/globals/undo.hpp"

#include <absl/container/flat_hash_set.h>
#include <cxxabi.h>

#include <algorithm>
#include <utility>

#include "process_state/globals/heap.hpp"
#include "process_state/globals/linking.hpp"
#include "process_state/globals/start.hpp"
#include "process_state/globals/system_libraries.hpp"

namespace tarn::globals {
namespace {

// A worker is not sent larger ones either, so there a body that uses one fails.
constexpr std::size_t kLargestCopiedBlock = std::size_t{64} << 20;

}  // namespace

// The destructor of a static must not run if its initialisation has been taken back.
struct Undo::Exit {
  void (*function)(void*) = nullptr;
  void* argument = nullptr;

  static void run(void* self) {
    const std::unique_ptr<Exit> exit(static_cast<Exit*>(self));
    if (current != nullptr) std::erase(current->exits_, exit.get());
    if (exit->function != nullptr) exit->function(exit->argument);
  }
};

template <auto kRegister>
int Undo::call_at_exit(void (*function)(void*), void* argument, void* module) {
  if (current == nullptr) return kRegister(function, argument, module);
  return kRegister(Exit::run, current->exits_.emplace_back(new Exit{function, argument}), module);
}

void Undo::watch_exit_calls() {
  redirect("__cxa_atexit", call_at_exit<abi::__cxa_atexit>);
  redirect("__cxa_thread_atexit", call_at_exit<abi::__cxa_thread_atexit>);
}

Undo::Undo(const std::vector<Range>& thread_locals) {
  const heap::Lock lock;
  std::vector<Area> areas = start().loaded.areas();
  for (const Range& place : thread_locals) {
    const Address begin = round_up(place.begin);
    areas.push_back(Range{begin, std::max(begin, round_down(place.end))}.area());
  }
  absl::flat_hash_set<Address> seen;
  for (std::size_t next = 0; next < areas.size();) {
    for (const Area area = areas[next++]; const Word& word : area) {
      if (!heap::is_tracked(read_word(word))) continue;
      const std::optional<Range> block = lock.arena().find(read_word(word));
      if (!block || !seen.insert(block->begin).second) continue;
      if (block->size() <= kLargestCopiedBlock) areas.push_back(block->area());
      if (!lock.arena().is_pinned(block->begin)) pinned_.push_back(block->begin);
    }
  }
  program_ = Snapshot(areas);
  areas.clear();
  for (const SystemLibrary& library : system_libraries())
    std::ranges::copy(library.loaded.areas(), std::back_inserter(areas));
  libraries_ = Snapshot(areas);
  mapped_ = mappings();

  heap::enter(heap::Phase::kInMain);  // Forgets what was freed before.
  for (const Address block : pinned_) lock.arena().pin(block);
  current = this;
}

Undo::~Undo() {
  const heap::Lock lock;
  current = nullptr;
  for (const Address block : pinned_) lock.arena().pin(block, false);
  for (const Address block : lock.freed()) lock.arena().release(block);
}

bool Undo::is_self_contained() const {
  const auto is_foreign = [](Word word, const std::vector<Range>& mapped) {
    return find_range(mapped, word) != nullptr && !heap::is_tracked(word) &&
           find_range(start().linked_modules, word) == nullptr;
  };
  const std::vector<Range> mapped_now = mappings();
  bool is = std::ranges::all_of(libraries_.parts(), [](const Snapshot::Part& part) {
    return next_difference(part.live, part.saved, 0) == part.live.size();
  });
  for (const Snapshot::Part& part : program_.parts()) {
    for_each_difference(part.live, part.saved, [&](std::size_t begin, std::size_t end) {
      for (std::size_t at = begin; at < end; ++at)
        is = is && !is_foreign(read_word(part.live[at]), mapped_now) &&
             !is_foreign(part.saved[at], mapped_);
    });
  }
  return is;
}

// The changes are listed first, so that none goes which another thread makes after the question.
bool Undo::take_back(absl::FunctionRef<bool()> are_own) {
  const heap::Lock lock;
  std::vector<Snapshot::Part> changed;
  for (const Snapshot::Part& part : program_.parts()) {
    for_each_difference(part.live, part.saved, [&](std::size_t begin, std::size_t end) {
      changed.push_back(
          {part.live.subspan(begin, end - begin), part.saved.subspan(begin, end - begin)});
    });
  }
  if (!is_self_contained() || !are_own()) return false;
  restore(changed);
  for (Exit* exit : exits_) exit->function = nullptr;
  heap::enter(heap::Phase::kInMain);  // What was freed is in use again.
  return !changed.empty();
}

}  // namespace tarn::globals
