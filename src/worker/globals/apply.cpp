#include <absl/container/flat_hash_map.h>
#include <sys/mman.h>

#include <map>

#include "worker/globals/globals.hpp"
#include "worker/globals/heap.hpp"
#include "worker/globals/local_statics.hpp"
#include "worker/globals/start.hpp"
#include "worker/globals/traps.hpp"

namespace tarn::globals {
namespace {

// A copy's address agrees with the original's modulo this. That keeps its alignment, and keeps a
// short field whose padding holds the rest of a stale pointer from changing when it is relocated.
constexpr Address kCongruence = Address{1} << 16;

// A range of the caller's addresses, and what to add to get the worker's.
struct Move : Range {
  Address shift = 0;
};

Status malformed() { return fault(Code::kInvalid, "the caller's globals arrived malformed"); }

Status too_large() {
  return fault(Code::kInvalid,
               "a worker has no room for the global variables that the program changed. Keep "
               "large data in a tarn::Array");
}

Status check_start(const Changes& changes) {
  if (changes.tables > Tables::kNone) return malformed();
  if (changes.build != start().build) {
    return fault(Code::kInvalid,
                 "a node has another build of one of the program's shared libraries. Put the same "
                 "file at the same path on every node, or link it into the program");
  }
  if (changes.fingerprint == start().origin(changes.tables).fingerprint) return {};
  return fault(Code::kOtherTables,
               "the initialiser of a large global gives other values in a worker, perhaps because "
               "it reads the environment or a file. Pass that data to the loop as an argument");
}

// One capture, in place in the worker.
class Installation {
 public:
  Installation() = default;
  Installation(const Installation&) = delete;
  Installation& operator=(const Installation&) = delete;

  ~Installation() {
    const heap::Lock lock;
    for (const Range& pages : withheld_) {
      mprotect(pages.area().data(), pages.size(), PROT_READ | PROT_WRITE);
    }
    for (const Range& copy : copies_) heap::forget(lock, copy);
    if (!arena_.empty()) munmap(arena_.data(), arena_.size_bytes());
    traps::clear();
  }

  Status install(const heap::Lock& lock, const Changes& changes) {
    if (Status status = check_start(changes); !status.ok()) return status;
    const Origin& origin = start().origin(changes.tables);
    globals::restore(origin.parts);
    set_traps(changes.foreign);
    match_modules(changes.modules);
    if (!match_start_blocks(changes.start_blocks, origin)) return malformed();
    if (Status status = make_copies(lock, changes.copies); !status.ok()) return status;
    std::ranges::sort(moves_, {}, &Range::begin);

    writable_ = copies_;
    writable_.insert(writable_.end(), origin.blocks.begin(), origin.blocks.end());
    for (const Area area : start().loaded.areas()) writable_.push_back(range_of(area));
    std::ranges::sort(writable_);
    if (Status status = write_runs(changes); !status.ok()) return status;
    if (Status status = withhold(changes.withheld); !status.ok()) return status;
    expected_ = Snapshot(readable_areas());
    return {};
  }

  // Undoes what bodies changed.
  void restore() const { globals::restore(expected_.parts()); }

  void begin_local_static(const void* guard) { before_[guard] = Snapshot(expected_.areas()); }

  void end_local_static(const void* guard) {
    const auto before = before_.extract(guard);
    if (!before) return;
    auto expected = expected_.parts().begin();
    for (const Snapshot::Part& part : before.mapped().parts()) {
      for_each_difference(part.live, part.saved, [&](std::size_t begin, std::size_t end) {
        copy_words(part.live.subspan(begin, end - begin), &expected->saved[begin]);
      });
      ++expected;
    }
  }

 private:
  // A word that only looks like a pointer must keep its value, so poison is the second choice.
  void set_traps(const std::vector<Range>& foreign) {
    for (const Range& mapping : foreign) {
      const bool reserved = traps::reserve(mapping);
      if (!reserved) traps::note_poisoned(mapping);
      foreign_.push_back({mapping, reserved ? 0 : traps::kPoison});
    }
  }

  void match_modules(const std::vector<Range>& theirs) {
    const std::vector<Range> ours = modules();
    for (const Range& module : theirs) {
      const auto same = std::ranges::find(ours, module.id, &Range::id);
      if (same == ours.end()) traps::note_poisoned(module);
      moves_.push_back({module, same != ours.end() ? same->begin - module.begin : traps::kPoison});
    }
  }

  bool match_start_blocks(const std::vector<Range>& theirs, const Origin& origin) {
    if (theirs.empty()) return true;
    absl::flat_hash_map<std::uint64_t, Range> ours;
    for (const Range& block : origin.blocks) ours[block.id] = block;
    for (const Range& block : theirs) {
      const auto same = ours.find(block.id);
      if (same == ours.end() || same->second.size() != block.size()) return false;
      moves_.push_back({block, same->second.begin - block.begin});
    }
    return true;
  }

  Status make_copies(const heap::Lock& lock, const std::vector<Range>& blocks) {
    if (blocks.empty()) return {};
    std::vector<Address> offsets;
    Address end = 0;
    for (const Range& block : blocks) {
      if (block.size() > kMaxCopiedTableBytes) return malformed();
      offsets.push_back(end + (block.begin - end) % kCongruence);
      end = offsets.back() + block.size() + sizeof(Word);
    }
    void* memory = mmap(nullptr, end + kCongruence, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) return too_large();
    arena_ = area_at(address_of(memory), end + kCongruence);
    const Address base = (address_of(memory) + kCongruence - 1) / kCongruence * kCongruence;
    for (std::size_t i = 0; i < blocks.size(); ++i) {
      copies_.push_back({base + offsets[i], base + offsets[i] + blocks[i].size()});
      heap::pin(lock, copies_.back());
      moves_.push_back({blocks[i], copies_.back().begin - blocks[i].begin});
    }
    return {};
  }

  Word relocate(Word word) const {
    if (!may_be_pointer(word)) return word;
    const Move* move = find_range(moves_, word);
    if (move == nullptr) move = find_range(foreign_, word);
    return move != nullptr ? word + move->shift : word;
  }

  // The worker's counterpart of a range, if that is the program's to change.
  std::optional<Range> destination(const Range& theirs) const {
    const Move* move = find_range(moves_, theirs.begin);
    if (move == nullptr) return std::nullopt;
    const Range ours{theirs.begin + move->shift, theirs.end + move->shift};
    const Range* around = find_range(writable_, ours.begin);
    const bool valid = around != nullptr && ours.begin <= ours.end && ours.end <= around->end &&
                       (ours.begin | ours.end) % sizeof(Word) == 0;
    return valid ? std::optional(ours) : std::nullopt;
  }

  Status write_runs(const Changes& changes) {
    std::vector<Word> words = changes.words;
    for (Word& word : words) word = relocate(word);
    std::span<const Word> left = words;
    for (const Range& run : changes.runs) {
      const auto ours = destination(run);
      if (!ours || ours->area().size() > left.size()) return malformed();
      copy_words(left.first(ours->area().size()), ours->area().data());
      left = left.subspan(ours->area().size());
    }
    return {};
  }

  Status withhold(const std::vector<Range>& theirs) {
    for (const Range& range : theirs) {
      const auto pages = destination(range);
      if (!pages) return malformed();
      // This also fails if the block lies otherwise within its pages than it does in the caller.
      if (mprotect(pages->area().data(), pages->size(), PROT_NONE) != 0) return too_large();
      withheld_.push_back(*pages);
      traps::note_withheld(*pages);
    }
    std::ranges::sort(withheld_);
    return {};
  }

  std::vector<Area> readable_areas() const {
    std::vector<Area> areas;
    auto hole = withheld_.begin();
    for (Range rest : writable_) {
      for (; hole != withheld_.end() && hole->begin < rest.end; ++hole) {
        if (rest.begin < hole->begin) areas.push_back(Range{rest.begin, hole->begin}.area());
        rest.begin = std::max(rest.begin, hole->end);
      }
      areas.push_back(rest.area());
    }
    return areas;
  }

  std::vector<Move> moves_;
  std::vector<Move> foreign_;
  Area arena_;
  std::vector<Range> copies_;
  std::vector<Range> writable_;
  std::vector<Range> withheld_;
  Snapshot expected_;                       // What the globals should be whenever a launch begins.
  std::map<const void*, Snapshot> before_;  // For each running initialiser, by its guard.
};

// Guarded by the heap's lock.
struct Worker {
  std::optional<Installation> installation;
  std::optional<Buffer> installed;
};
Worker& worker = *new Worker;

}  // namespace

Status apply(const Buffer& captured) {
  heap::enter(heap::Phase::kOff);
  if (captured.empty()) return {};
  const heap::Lock lock;
  if (worker.installed == captured) {
    worker.installation->restore();
    return {};
  }
  worker.installed.reset();
  const auto changes = wire::decode<Changes>(captured);
  if (!changes) return malformed();
  Status status = worker.installation.emplace().install(lock, *changes);
  if (status.ok()) worker.installed = Buffer::copy_of(captured.bytes());
  return status;
}

void begin_local_static(const void* guard) {
  const heap::Lock lock;
  if (worker.installed) worker.installation->begin_local_static(guard);
}

void end_local_static(const void* guard) {
  const heap::Lock lock;
  if (worker.installed) worker.installation->end_local_static(guard);
}

}  // namespace tarn::globals
