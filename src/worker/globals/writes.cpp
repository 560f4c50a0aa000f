#include "worker/globals/writes.hpp"

#include <absl/container/flat_hash_set.h>

#include "worker/globals/addresses.hpp"
#include "worker/globals/changes.hpp"
#include "worker/globals/symbols.hpp"

namespace tarn::globals {
namespace {

// Whether it may be a block that malloc gave to a system library, or a mapping of the worker's.
bool points_into_worker(Word word, std::vector<Range>& mapped) {
  if (word % alignof(std::max_align_t) != 0 || is_callers({word, word + 1})) return false;
  if (mapped.empty()) mapped = mappings();
  return find_range(mapped, word) != nullptr;
}

}  // namespace

Result<Writes> collect_writes(const heap::Lock& lock, const Snapshot& before,
                              std::span<const Range> thread_locals,
                              const std::vector<ExitCall>& exit_calls) {
  Arena& arena = lock.arena();
  Writes writes{.freed = lock.freed(), .exit_calls = exit_calls};
  for (const Snapshot::Part& part : before.parts()) {
    for_each_difference(part.live, part.saved, [&](std::size_t begin, std::size_t end) {
      writes.runs.add(part.live.subspan(begin, end - begin));
      std::ranges::copy(part.saved.subspan(begin, end - begin), std::back_inserter(writes.before));
    });
  }
  const auto is_thread_local = [&](Address address) {
    return std::ranges::any_of(thread_locals, [=](const Range& in) { return in.holds(address); });
  };
  std::vector<Range> unscanned = writes.runs.places;
  for (ExitCall& call : writes.exit_calls) unscanned.push_back(range_of({&call.argument, 1}));
  for (const Range& place : thread_locals)
    unscanned.push_back({round_up(place.begin), std::max(round_up(place.begin), place.end)});

  absl::flat_hash_set<Address> seen;
  std::vector<Range> mapped;
  for (std::size_t next = 0; next < unscanned.size();) {
    for (const Word& place : unscanned[next++].area()) {
      const Word word = read_word(place);
      if (!may_be_pointer(word)) continue;
      if (is_thread_local(word)) {
        if (is_thread_local(address_of(&place))) continue;
        return fault(Code::kBodyFailed,
                     "the body left a pointer to a thread_local variable, as a thread_local map, "
                     "set or list does, and that can't be brought back. Make it static or local");
      }
      if (!arena.holds(word) && points_into_worker(word, mapped)) {
        return fault(Code::kBodyFailed,
                     "the body made {} point to something that only its worker has, such as a file "
                     "or a system library's memory. Make it a local variable",
                     is_thread_local(address_of(&place)) ? "a thread_local variable"
                                                         : describe_variable(address_of(&place)));
      }
      const std::optional<Range> block = arena.find(word);
      if (!block || arena.zone_of(word) != Zone::kBodies || arena.is_pinned(block->begin) ||
          !seen.insert(block->begin).second)
        continue;
      writes.allocated.add(block->area());
      unscanned.push_back(*block);
    }
    const std::size_t words = writes.runs.words.size() + writes.allocated.words.size();
    if (words * sizeof(Word) > kMaxCopiedTableBytes) {
      return fault(Code::kBodyFailed,
                   "the body wrote more than {} MiB of static data, such as {}, which is too much "
                   "to bring back. Make a constant table a global, and scratch space a std::vector",
                   kMaxCopiedTableBytes >> 20, describe_variable(unscanned.back().begin));
    }
  }
  return writes;
}

Address first_change(const Snapshot& before, std::span<const void* const> guards) {
  RangeSet expected;
  for (const void* guard : guards) {
    expected.add(address_of(guard), address_of(guard) + sizeof(Word));
    if (const auto variable = variable_guarded_by(address_of(guard)))
      expected.add(variable->begin, variable->end);
  }
  for (const auto& [live, saved] : before.parts()) {
    for (std::size_t at = 0; (at = next_difference(live, saved, at)) < live.size(); ++at) {
      const Word changed = read_word(live[at]) ^ saved[at];
      for (std::size_t byte = 0; byte < sizeof(Word); ++byte) {
        const Address address = address_of(&live[at]) + byte;
        if ((changed >> (8 * byte) & 0xff) != 0 && !expected.contains(address)) return address;
      }
    }
  }
  return 0;
}

}  // namespace tarn::globals
