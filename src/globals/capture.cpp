#include <set>

#include "globals/globals.hpp"
#include "globals/heap.hpp"
#include "globals/start.hpp"

namespace tarn::globals {
namespace {

// Past this, the longest stretches of changed pages are withheld.
constexpr std::size_t kMaxChangedBytes = std::size_t{16} << 20;
// Heap blocks that don't fit in this stay behind.
constexpr std::size_t kMaxCopiedBytes = std::size_t{2} << 20;

// Consecutive pages, each with a change, less the unchanged words before the first change.
std::vector<Snapshot::Part> changed_stretches(const Snapshot& origin) {
  const std::size_t page = page_size();
  std::vector<Snapshot::Part> stretches;
  for (const auto& [live, saved] : origin.parts()) {
    for (std::size_t at = next_difference(live, saved, 0); at < live.size();) {
      const std::size_t begin = at;
      std::size_t end = 0;
      do {
        end = std::min(at + (page - address_of(&live[at]) % page) / sizeof(Word), live.size());
        at = next_difference(live, saved, end);
      } while (at < std::min(end + page / sizeof(Word), live.size()));
      stretches.push_back({live.subspan(begin, end - begin), saved.subspan(begin, end - begin)});
    }
  }
  return stretches;
}

// Finding mappings is slow, so it is repeated only when the pointers change.
std::vector<Range> mappings_holding(const heap::Lock& /*lock*/, const std::vector<Word>& pointers) {
  static auto& last = *new std::pair<std::vector<Word>, std::vector<Range>>;
  if (pointers == last.first) return last.second;
  const std::vector<Range> all = mappings();
  std::set<Range> used;
  for (const Word pointer : pointers) {
    if (const Range* mapping = find_range(all, pointer)) used.insert(*mapping);
  }
  last = {pointers, {used.begin(), used.end()}};
  return last.second;
}

class Capture {
 public:
  Buffer run() {
    changes_.origin = start().origin;
    std::vector<Snapshot::Part> stretches = changed_stretches(start().at(changes_.origin));
    if (stretches.empty()) return {};
    withhold_longest(stretches);
    for (const Snapshot::Part& stretch : stretches) {
      note_target(address_of(stretch.live.data()));
      for_each_difference(stretch.live, stretch.saved, [&](std::size_t begin, std::size_t end) {
        add_run(stretch.live.subspan(begin, end - begin));
      });
    }
    // Copying a block adds more words to look at.
    for (std::size_t next = 0; next < changes_.words.size();) {
      const Word word = changes_.words[next++];
      if (may_be_pointer(word)) note_target(word);
    }
    changes_.modules = {used_modules_.begin(), used_modules_.end()};
    changes_.start_blocks = {used_blocks_.begin(), used_blocks_.end()};
    changes_.copies = {copies_.begin(), copies_.end()};
    changes_.foreign = mappings_holding(lock_, unknown_);
    return wire::encode_flat(changes_);
  }

 private:
  // A stretch's first and last pages may hold other variables, so those always travel.
  void withhold_longest(std::vector<Snapshot::Part>& stretches) {
    const auto length = [](const Snapshot::Part& part) { return part.live.size_bytes(); };
    std::size_t total = 0;
    for (const Snapshot::Part& stretch : stretches) total += length(stretch);
    if (total <= kMaxChangedBytes) return;
    std::ranges::stable_sort(stretches, std::greater(), length);
    const std::size_t page = page_size();
    for (std::size_t i = 0; total > kMaxChangedBytes && length(stretches[i]) > 2 * page; ++i) {
      const auto [live, saved] = stretches[i];
      const Address begin = address_of(live.data());
      const Range pages{(begin / page + 1) * page, (begin + live.size_bytes() - 1) / page * page};
      const std::size_t head = (pages.begin - begin) / sizeof(Word);
      const std::size_t tail = (pages.end - begin) / sizeof(Word);
      stretches[i] = {live.first(head), saved.first(head)};
      stretches.push_back({live.subspan(tail), saved.subspan(tail)});
      changes_.withheld.push_back(pages);
      total -= pages.size();
    }
  }

  void add_run(Area area) {
    const Address begin = address_of(area.data());
    changes_.runs.push_back({begin, begin + area.size_bytes()});
    const std::size_t before = changes_.words.size();
    changes_.words.resize(before + area.size());
    copy_words(area, changes_.words.data() + before);
  }

  void note_target(Address pointer) {
    const Range* start_block =
        changes_.origin == Origin::kStarted ? find_range(start().blocks, pointer) : nullptr;
    if (start_block != nullptr) {
      used_blocks_.insert(*start_block);
    } else if (const Range* module = find_module(pointer)) {
      used_modules_.insert(*module);
    } else if (const auto block = heap::find(lock_, pointer); !block || !copy(*block)) {
      unknown_.push_back(pointer);
    }
  }

  const Range* find_module(Address pointer) {
    static const Range program = executable();
    if (program.holds(pointer)) return &program;
    if (modules_.empty()) modules_ = modules();
    return find_range(modules_, pointer);
  }

  bool copy(const Range& block) {
    if (copies_.contains(block)) return true;
    if (block.size() > std::min(heap::kMaxLateBlockBytes, kMaxCopiedBytes - copied_bytes_))
      return false;
    copied_bytes_ += block.size();
    copies_.insert(block);
    add_run(block.area());
    return true;
  }

  heap::Lock lock_;  // First, so that it outlives the other members.
  Changes changes_;
  std::vector<Range> modules_;
  std::set<Range> used_modules_;
  std::set<Range> used_blocks_;
  std::set<Range> copies_;
  std::size_t copied_bytes_ = 0;
  std::vector<Word> unknown_;
};

}  // namespace

Buffer capture() { return Capture().run(); }

}  // namespace tarn::globals
