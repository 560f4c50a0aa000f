#include "process_state/globals/writes.hpp"

#include <absl/container/flat_hash_set.h>

#include "process_state/globals/addresses.hpp"
#include "process_state/globals/changes.hpp"
#include "process_state/globals/objects.hpp"
#include "process_state/globals/symbols.hpp"

namespace tarn::globals {
namespace {

std::size_t bytes_in(const Writes& writes) {
  return (writes.runs.words.size() + writes.allocated.words.size()) * sizeof(Word);
}

// Follows the words that have changed to the new blocks.
class Follower {
 public:
  Follower(const Arena& arena, const Context& context, Writes& writes)
      : arena_(arena), context_(context), writes_(writes) {}

  Status follow(std::vector<Range> unscanned) {
    for (std::size_t next = 0; next < unscanned.size();) {
      for (const Word& place : unscanned[next++].area()) {
        const Word word = read_word(place);
        if (!may_be_pointer(word)) continue;
        if (Status status = check(address_of(&place), word); !status.ok()) return status;
        if (const std::optional<Range> block = take(word)) unscanned.push_back(*block);
      }
      if (bytes_in(writes_) > kMaxCopiedTableBytes) {
        return fault(
            Code::kBodyFailed,
            "the body wrote more than {} MiB of static data, such as {}, which is too much "
            "to bring back. Make a constant table a global, and scratch space a std::vector",
            kMaxCopiedTableBytes >> 20, describe_variable(unscanned.back().begin));
      }
    }
    return {};
  }

  // A block that nothing points to has been leaked, or else its pointer is offset or disguised.
  Status check_all_are_seen(const std::set<Address>& held) const {
    if (std::ranges::all_of(held, [&](Address block) { return seen_.contains(block); })) return {};
    return fault(Code::kBodyFailed, "the body left memory that no plain pointer leads to");
  }

 private:
  // Adds the block there, if it is new.
  std::optional<Range> take(Address pointer) {
    const std::optional<Range> block = arena_.find(pointer);
    if (!block || arena_.zone_of(pointer) != Zone::kBodies || arena_.is_pinned(block->begin) ||
        !seen_.insert(block->begin).second)
      return std::nullopt;
    writes_.allocated.add(block->area());
    return block;
  }

  bool is_thread_local(Address address) const {
    return std::ranges::any_of(context_.thread_locals,
                               [=](const Range& in) { return in.holds(address); });
  }

  Status check(Address place, Word word) {
    if (is_thread_local(word)) {
      if (is_thread_local(place)) return {};
      return fault(Code::kBodyFailed,
                   "the body left a pointer to a thread_local variable, as a thread_local map, "
                   "set or list does, and that can't be brought back. Make it static or local");
    }
    if (!(arena_.holds(word) ? may_have_been_argument(word) : points_into_worker(word))) return {};
    return fault(Code::kBodyFailed,
                 "the body made {} point to something that only its worker has, such as a file, an "
                 "argument or a system library's memory. Keep a copy or an index instead, or make "
                 "it a local variable",
                 is_thread_local(place) ? "a thread_local variable" : describe_variable(place));
  }

  bool may_have_been_argument(Word word) const {
    return context_.is_of_call && arena_.zone_of(word) == Zone::kBodies && !arena_.find(word);
  }

  // Padding that was copied from the stack holds stale addresses of the stack and of code. Few of
  // those are aligned as a block or a function is.
  bool points_into_worker(Word word) {
    if (is_callers({word, word + 1})) return false;
    if (mapped_.empty()) mapped_ = mappings();
    const Range* mapping = find_range(mapped_, word);
    if (mapping == nullptr) return false;
    if (context_.is_of_call && mapping->holds(context_.stack)) return true;
    const auto has_its_code = [=](const Object& object) {
      return find_range(object.code_pages(), word) != nullptr;
    };
    return word % alignof(std::max_align_t) == 0 ||
           !(mapping->holds(context_.stack) || std::ranges::any_of(loaded_objects(), has_its_code));
  }

  const Arena& arena_;
  const Context& context_;
  Writes& writes_;
  absl::flat_hash_set<Address> seen_;
  std::vector<Range> mapped_;
};

}  // namespace

Result<Writes> collect_writes(const heap::Lock& lock, const Snapshot& before,
                              const Context& context, const std::vector<ExitCall>& exit_calls) {
  Writes writes{.freed = lock.freed(), .exit_calls = exit_calls};
  for (const Snapshot::Part& part : before.parts()) {
    for_each_difference(part.live, part.saved, [&](std::size_t begin, std::size_t end) {
      writes.runs.add(part.live.subspan(begin, end - begin));
      std::ranges::copy(part.saved.subspan(begin, end - begin), std::back_inserter(writes.before));
    });
  }
  std::vector<Range> changed = writes.runs.places;
  for (ExitCall& call : writes.exit_calls) changed.push_back(range_of({&call.argument, 1}));
  for (const Range& place : context.thread_locals)
    changed.push_back({round_up(place.begin), std::max(round_up(place.begin), place.end)});
  Follower follower(lock.arena(), context, writes);
  if (Status status = follower.follow(std::move(changed)); !status.ok()) return status;

  if (Status status = follower.check_all_are_seen(lock.held()); !status.ok()) return status;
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
