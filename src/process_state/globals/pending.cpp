#include "process_state/globals/pending.hpp"

#include <cxxabi.h>

#include "process_state/globals/heap.hpp"
#include "process_state/globals/start.hpp"
#include "process_state/globals/symbols.hpp"
#include "process_state/globals/system_libraries.hpp"

namespace tarn::globals {
namespace {

Range range_at(Address begin, const std::vector<Word>& words) {
  return {begin, begin + words.size() * sizeof(Word)};
}

// A worker has whole pages of main's blocks, so a word of the arena may lie outside any block.
bool is_programs(const Arena& arena, Address word) {
  if (arena.holds(word)) return arena.find(word).has_value();
  const auto covers_it = [&](const Snapshot& loaded) {
    return std::ranges::any_of(loaded.parts(), [&](const Snapshot::Part& part) {
      return range_of(part.live).covers({word, word + sizeof(Word)});
    });
  };
  return covers_it(start().loaded) ||
         std::ranges::any_of(system_libraries(), covers_it, &SystemLibrary::loaded);
}

// A word that nothing has set since it was relocated has the worker's own address of its target.
bool was_relocated(Word workers, Word callers) {
  return workers != callers && may_be_pointer(workers) &&
         find_range(start().linked_modules, callers) != nullptr &&
         find_range(start().own_modules, callers) == nullptr;
}

Status no_memory() {
  return fault(Code::kLimit,
               "there is no memory for what its body has left in static variables. It has "
               "written nothing");
}

Status changed_meanwhile(Address address) {
  return fault(Code::kBusy,
               "its body writes {}, and another thread changes that while the loop runs. It has "
               "written nothing. Give each thread its own, or have the other wait",
               describe_variable(address));
}

// The rest of a word may be another variable, which another thread uses.
Word bytes_that_differ(Word one, Word other) {
  Word mask = 0;
  for (Word byte = 0xff; byte != 0; byte <<= 8) mask |= ((one ^ other) & byte) != 0 ? byte : 0;
  return mask;
}

// Atomically, and only those that differ.
[[gnu::no_sanitize("address", "thread")]] bool exchange_bytes(Address address, Word from, Word to) {
  auto* const word = reinterpret_cast<Word*>(address);
  const Word mask = bytes_that_differ(from, to);
  for (Word now = read_unaligned(address); ((now ^ from) & mask) == 0;) {
    if (__atomic_compare_exchange_n(word, &now, now ^ from ^ to, false, __ATOMIC_SEQ_CST,
                                    __ATOMIC_SEQ_CST))
      return true;
  }
  return false;
}

}  // namespace

PendingWrites::~PendingWrites() {
  if (claimed_.empty()) return;
  const heap::Lock lock;
  for (const Address block : std::exchange(claimed_, {})) lock.arena().release(block);
}

Status PendingWrites::add(const Buffer& written) {
  std::optional<Writes> writes = wire::decode<Writes>(written);
  if (!writes || !writes->runs.is_well_formed() || !writes->allocated.is_well_formed() ||
      writes->before.size() != writes->runs.words.size())
    return fault(Code::kInvalid, "the static variables that its body wrote arrived malformed");
  std::size_t next = 0;
  for (const Range& place : writes->runs.places) {
    for (Address at = place.begin; at < place.end; at += sizeof(Word), ++next)
      change(at, {writes->before[next], writes->runs.words[next]});
  }
  for (const Address block : writes->freed) {
    if (blocks_.erase(block) == 0) freed_.push_back(block);
  }
  auto words = writes->allocated.words.begin();
  for (const Range& block : writes->allocated.places) {
    const auto first = std::exchange(words, words + std::ssize(block.area()));
    blocks_[block.begin].assign(first, words);
  }
  std::ranges::copy(writes->exit_calls, std::back_inserter(exit_calls_));
  return {};
}

void PendingWrites::change(Address address, Change more) {
  if (const auto after = blocks_.upper_bound(address); after != blocks_.begin()) {
    auto& [begin, words] = *std::prev(after);
    if (address < range_at(begin, words).end) {
      words[(address - begin) / sizeof(Word)] = more.after;
      return;
    }
  }
  words_.try_emplace(words_.end(), address, more)->second.after = more.after;
}

Buffer PendingWrites::over(const Buffer& captured) const {
  if (has_no_memory()) return captured;
  Changes changes = wire::decode<Changes>(captured).value();
  Runs& runs = changes.runs;
  for (Address end = 0; const auto& [address, word] : words_) {
    // A place must lie within one variable or block, and no two blocks touch.
    if (address != std::exchange(end, address + sizeof(Word))) runs.places.push_back({address});
    runs.places.back().end = end;
    runs.words.push_back(word.after);
  }
  for (const auto& [begin, words] : blocks_) {
    for (std::vector<Range>* list : {&changes.blocks, &changes.taken, &runs.places})
      list->push_back(range_at(begin, words));
    runs.words.insert(runs.words.end(), words.begin(), words.end());
  }
  return wire::encode_flat(changes);
}

bool PendingWrites::are_outdated() const {
  const heap::Lock lock;
  return std::ranges::any_of(words_, [&](const auto& entry) {
    if (!is_programs(lock.arena(), entry.first)) return true;
    const Word now = read_unaligned(entry.first);
    return now != entry.second.before && !was_relocated(entry.second.before, now);
  });
}

Status PendingWrites::prepare() {
  if (has_no_memory()) return {};
  const heap::Lock lock;
  for (auto& [address, word] : words_) {
    if (is_programs(lock.arena(), address) && was_relocated(word.before, read_unaligned(address)))
      word.before = read_unaligned(address);
  }
  for (const auto& [begin, words] : blocks_) {
    if (!lock.arena().claim(range_at(begin, words))) return no_memory();
    claimed_.push_back(begin);
    copy_words(words, range_at(begin, words).area().data());
  }
  const std::optional<Address> changed = find_other_than(&Change::before);
  return changed ? changed_meanwhile(*changed) : Status{};
}

Status PendingWrites::make() {
  if (has_no_memory() || is_made_) return {};
  const std::optional<Address> changed = exchange_words(&Change::before, &Change::after);
  is_made_ = !changed;
  return changed ? changed_meanwhile(*changed) : Status{};
}

std::optional<Address> PendingWrites::find_other_than(Word Change::*expected) const {
  const heap::Lock lock;
  for (const auto& [address, word] : words_) {
    if (!is_programs(lock.arena(), address) || ((read_unaligned(address) ^ word.*expected) &
                                                bytes_that_differ(word.before, word.after)) != 0)
      return address;
  }
  return std::nullopt;
}

// It changes all or none, and then gives a word that was not as expected. They are first only
// compared, so that other threads very seldom see a change that is undone.
std::optional<Address> PendingWrites::exchange_words(Word Change::*from, Word Change::*to) {
  const heap::Lock lock;
  if (const std::optional<Address> other = find_other_than(from)) return other;
  for (auto next = words_.begin(); next != words_.end(); ++next) {
    if (exchange_bytes(next->first, next->second.*from, next->second.*to)) continue;
    for (auto done = words_.begin(); done != next; ++done)
      exchange_bytes(done->first, done->second.*to, done->second.*from);
    return next->first;
  }
  return std::nullopt;
}

bool PendingWrites::take_back(bool has_other_threads) {
  if (!is_made_) return true;
  if (exchange_words(&Change::after, &Change::before)) return false;
  if (has_other_threads) claimed_.clear();
  return true;
}

bool PendingWrites::are_redundant() const {
  if (has_no_memory() || !freed_.empty()) return false;
  const heap::Lock lock;
  std::map<Address, Address> twins;              // The program's block for each of these.
  std::vector<std::pair<Word, Word>> unmatched;  // A word of these, and the program's.
  for (const auto& [address, word] : words_) {
    if (!is_programs(lock.arena(), address)) return false;
    const Word now = read_unaligned(address);
    if (lock.arena().holds(word.after) ||
        ((now ^ word.after) & bytes_that_differ(word.before, word.after)) != 0)
      unmatched.emplace_back(word.after, now);
  }
  while (!unmatched.empty()) {
    const auto [own, programs] = unmatched.back();
    unmatched.pop_back();
    if (own == programs) continue;
    const auto after = blocks_.upper_bound(own);
    if (after == blocks_.begin()) return false;
    const auto& [begin, words] = *std::prev(after);
    const Address twin = programs - (own - begin);
    if (own > range_at(begin, words).end || !lock.arena().holds(twin) ||
        lock.arena().find(twin) != range_at(twin, words))
      return false;
    const auto [known, is_new] = twins.emplace(begin, twin);
    if (known->second != twin) return false;
    for (std::size_t k = 0; is_new && k < words.size(); ++k)
      unmatched.emplace_back(words[k], read_unaligned(twin + k * sizeof(Word)));
  }
  return true;
}

void PendingWrites::make_final() {
  claimed_.clear();
  if (!freed_.empty()) {
    const heap::Lock lock;
    for (const Address block : freed_) lock.arena().release(block);
  }
  for (const auto& [function, argument, module] : exit_calls_)
    abi::__cxa_atexit(reinterpret_cast<void (*)(void*)>(function),
                      reinterpret_cast<void*>(argument), reinterpret_cast<void*>(module));
}

}  // namespace tarn::globals
