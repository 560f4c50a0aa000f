#include <atomic>
#include <set>

#include "worker/globals/globals.hpp"
#include "worker/globals/heap.hpp"
#include "worker/globals/start.hpp"

namespace tarn::globals {
namespace {

// Past this, the longest stretches of changed pages are withheld.
constexpr std::size_t kMaxChangedBytes = std::size_t{16} << 20;
// Heap blocks from main that don't fit in this stay behind.
constexpr std::size_t kMaxCopiedBytes = std::size_t{2} << 20;

std::atomic<Tables> shared_tables = Tables::kLarge;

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
    std::vector<Snapshot::Part> stretches = changed_stretches(origin_.parts);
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
  void withhold_longest(std::vector<Snapshot::Part>& stretches) {
    const auto length = [](const Snapshot::Part& part) { return part.live.size_bytes(); };
    std::size_t total = 0;
    for (const Snapshot::Part& stretch : stretches) total += length(stretch);
    if (total <= kMaxChangedBytes) return;
    std::ranges::stable_sort(stretches, std::greater(), length);
    const std::size_t longest_kept = 2 * page_size();
    for (std::size_t i = 0; total > kMaxChangedBytes && length(stretches[i]) > longest_kept; ++i) {
      const auto [live, saved] = stretches[i];
      const Address begin = address_of(live.data());
      const Range pages = inner_pages(live);
      const std::size_t head = (pages.begin - begin) / sizeof(Word);
      const std::size_t tail = (pages.end - begin) / sizeof(Word);
      stretches[i] = {live.first(head), saved.first(head)};
      stretches.push_back({live.subspan(tail), saved.subspan(tail)});
      changes_.withheld.push_back(pages);
      total -= pages.size();
    }
  }

  void add_run(Area area) {
    changes_.runs.push_back(range_of(area));
    const std::size_t before = changes_.words.size();
    changes_.words.resize(before + area.size());
    copy_words(area, changes_.words.data() + before);
  }

  void note_target(Address pointer) {
    if (const Range* start_block = find_range(origin_.blocks, pointer)) {
      used_blocks_.insert(*start_block);
    } else if (const Range* module = find_module(pointer)) {
      used_modules_.insert(*module);
    } else if (const auto block = heap::find(lock_, pointer); !block || !copy(*block)) {
      unknown_.push_back(pointer);
    }
  }

  const Range* find_module(Address pointer) {
    if (const Range* own = find_range(start().own_modules, pointer)) return own;
    if (modules_.empty()) modules_ = modules();
    return find_range(modules_, pointer);
  }

  bool copy(const Range& block) {
    if (copies_.contains(block)) return true;
    const bool early = find_range(start().blocks, block.begin) != nullptr;
    std::size_t& room = early ? room_for_tables_ : room_for_others_;
    if (block.size() > room) return false;
    room -= block.size();
    copies_.insert(block);
    add_run(block.area());
    return true;
  }

  heap::Lock lock_;  // First, so that it outlives the other members.
  const Tables tables_ = shared_tables;
  const Origin& origin_ = start().origin(tables_);
  Changes changes_{.build = start().build, .tables = tables_, .fingerprint = origin_.fingerprint};
  std::vector<Range> modules_;
  std::set<Range> used_modules_;
  std::set<Range> used_blocks_;
  std::set<Range> copies_;
  std::size_t room_for_tables_ = kMaxCopiedTableBytes;
  std::size_t room_for_others_ = kMaxCopiedBytes;
  std::vector<Word> unknown_;
};

}  // namespace

Buffer capture() { return Capture().run(); }

std::optional<Buffer> capture_more_than(const Buffer& refused) {
  const std::optional<Changes> changes = wire::decode<Changes>(refused);
  if (!changes || changes->tables == Tables::kNone) return std::nullopt;
  // Another thread may have been refused first.
  Tables tried = changes->tables;
  shared_tables.compare_exchange_strong(tried,
                                        tried == Tables::kLarge ? Tables::kHuge : Tables::kNone);
  return capture();
}

}  // namespace tarn::globals
