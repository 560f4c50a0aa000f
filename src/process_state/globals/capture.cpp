#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>
#include <link.h>

#include <atomic>
#include <map>
#include <set>

#include "process_state/globals/globals.hpp"
#include "process_state/globals/heap.hpp"
#include "process_state/globals/protection.hpp"
#include "process_state/globals/reach.hpp"
#include "process_state/globals/start.hpp"
#include "process_state/globals/system_libraries.hpp"

namespace tarn::globals {
namespace {

// Past this, the longest stretches of changed pages are withheld.
constexpr std::size_t kMaxChangedBytes = std::size_t{16} << 20;

// Heap blocks from main that don't fit in these stay behind.
struct Room {
  std::size_t each;
  std::size_t all;
};
constexpr Room kUsualRoom{std::size_t{1} << 20, std::size_t{2} << 20};
constexpr Room kLargeRoom{kMostOfMainsBytes, kMostOfMainsBytes};
std::atomic<bool> has_large_room = false;  // Once a body has missed a block.
constexpr std::size_t kUsualTextBytes = std::size_t{64} << 10;
std::atomic<bool> has_room_for_text = false;  // Once the large room has not helped.
std::atomic<bool> sends_unseen = false;       // Nor has that.

constinit thread_local bool left_libraries_out = false;
constinit thread_local bool left_blocks_out = false;

std::atomic<Tables> shared_tables = Tables::kLarge;

// Finding mappings is slow, so it is repeated only when the pointers change.
std::vector<Range> mappings_holding(const heap::Lock& /*lock*/, const std::vector<Word>& pointers) {
  static auto& last = *new std::pair<std::vector<Word>, std::vector<Range>>;
  if (pointers == last.first) return last.second;
  const std::vector<Range> all = mappings();
  if (all.empty()) return last.second;  // They could not be read, so the next call tries again.
  std::set<Range> used;
  for (const Word pointer : pointers) {
    if (const Range* mapping = find_range(all, pointer)) used.insert(*mapping);
  }
  last = {pointers, {used.begin(), used.end()}};
  return last.second;
}

class Capture {
 public:
  Buffer run(std::span<const Range> roots) {
    std::vector<Snapshot::Part> stretches = changed_stretches(origin_.parts);
    left_libraries_out = left_blocks_out = false;
    for (const SystemLibrary& library : system_libraries()) {
      left_libraries_out |= !library.travels;
      if (!library.travels) continue;
      changes_.libraries.emplace_back(library.object.file_name());
      std::ranges::copy(changed_stretches(library.loaded.parts()), std::back_inserter(stretches));
    }
    withhold_longest(stretches);
    for (const Snapshot::Part& stretch : stretches) changes_.runs.add_differences(stretch);
    unscanned_ = changes_.runs.places;
    add_thread_locals();
    scan();
    changes_.taken = lock_.arena().blocks_in(Zone::kBodies);
    add_unseen_blocks();
    std::ranges::copy(roots, std::back_inserter(unscanned_));
    scan();
    for (std::size_t next = 0; next < last_.size();) {  // It grows meanwhile.
      copy_mains(last_[next++]);
      scan();
    }
    if (!has_room_for_text) room_for_mains_.all = std::min(room_for_mains_.all, kUsualTextBytes);
    for (std::size_t next = 0; next < text_.size();) {
      copy_mains(text_[next++]);
      scan();
    }
    if (sends_unseen) add_mains_unseen_blocks();
    std::ranges::sort(changes_.blocks);
    changes_.pages = ranges_in(pages_);
    for (const Range& pages : changes_.pages) changes_.runs.add(pages.area());
    changes_.foreign = mappings_holding(lock_, unknown_);
    return wire::encode_flat(changes_);
  }

 private:
  // Copying a block adds more words to look at.
  void scan() {
    while (scanned_ < unscanned_.size()) {
      for (const Word& word : unscanned_[scanned_++].area()) {
        if (const Word value = read_word(word); may_be_pointer(value)) follow(value);
      }
    }
  }

  // A pointer may be offset or disguised. One to a block of main's then faults, but a worker has
  // other contents at the addresses of these.
  void add_unseen_blocks() {
    room_for_tables_ = kMaxCopiedTableBytes;
    std::vector<Range> blocks = changes_.taken;
    std::ranges::set_difference(start().blocks, origin_.blocks, std::back_inserter(blocks), {},
                                &Range::begin, &Range::begin);
    std::ranges::stable_sort(blocks, {}, &Range::size);
    std::size_t bytes = 0;
    for (const Range& block : blocks) bytes += block.size();
    for (std::size_t k = 0; bytes > room_for_tables_ && k < changes_.blocks.size(); ++k) {
      const Range pages = pages_around(changes_.blocks[k]);
      needed_pages_.add(pages.begin, pages.end);
    }
    for (const Range& block : blocks) follow(block.begin);
    scan();
  }

  // A leak makes many blocks of one size, so the rarest sizes come first.
  void add_mains_unseen_blocks() {
    std::vector<Range> blocks = lock_.arena().blocks_in(Zone::kMain);
    std::erase_if(blocks, [&](const Range& block) { return !seen_.insert(block.begin).second; });
    std::map<std::size_t, std::size_t> counts;
    for (const Range& block : blocks) ++counts[block.size()];
    std::ranges::stable_sort(blocks, {}, [&](const Range& block) { return counts[block.size()]; });
    for (const Range& block : blocks) copy_mains(block);
    scan();
  }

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

  // The calling thread's variables travel too, by other means.
  void add_thread_locals() {
    const auto add = [](dl_phdr_info* object, std::size_t, void* ranges) {
      for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
        const Address begin = address_of(object->dlpi_tls_data);
        if (segment.p_type == PT_TLS && begin != 0 &&
            is_in_travelling_module(object->dlpi_addr + segment.p_vaddr))
          static_cast<std::vector<Range>*>(ranges)->push_back(
              {round_up(begin), std::max(round_up(begin), begin + segment.p_memsz)});
      }
      return 0;
    };
    dl_iterate_phdr(add, &unscanned_);
  }

  void follow(Address pointer) {
    if (!heap::is_tracked(pointer)) {
      if (find_range(start().own_modules, pointer) == nullptr) unknown_.push_back(pointer);
      return;
    }
    const std::optional<Range> block = lock_.arena().find(pointer);
    if (!block || find_range(origin_.blocks, block->begin) != nullptr ||
        !seen_.insert(block->begin).second)
      return;
    if (lock_.arena().zone_of(pointer) != Zone::kMain) return copy(*block);
    if (lock_.arena().is_text(block->begin)) return text_.push_back(*block);
    lock_.arena().comes_last(block->begin) ? last_.push_back(*block) : copy_mains(*block);
  }

  // Whole pages travel, so that whatever a worker can read of main's blocks is right.
  void copy_mains(const Range& block) {
    if (block.size() > std::min(room_for_mains_.each, room_for_mains_.all)) {
      left_blocks_out = true;
      return;
    }
    room_for_mains_.all -= block.size();
    const Range pages = pages_around(block);
    pages_.add(pages.begin, pages.end);
    unscanned_.push_back(block);
  }

  void copy(const Range& block) {
    if (block.size() > room_for_tables_ && !needed_pages_.contains(block.begin))
      return changes_.withheld.push_back(pages_around(block));
    room_for_tables_ -= std::min(block.size(), room_for_tables_);
    changes_.blocks.push_back(block);
    changes_.runs.add(block.area());
    unscanned_.push_back(block);
  }

  heap::Lock lock_;  // First, so that it outlives the other members.
  const Tables tables_ = shared_tables;
  const Origin& origin_ = start().origin(tables_);
  Changes changes_{.build = start().build,
                   .tables = tables_,
                   .fingerprint = origin_.fingerprint,
                   .linear_algebra = LinearAlgebra::of_this_process()};
  std::vector<Range> unscanned_;
  std::size_t scanned_ = 0;
  std::vector<Range> last_;  // Main's blocks that wait for the others.
  std::vector<Range> text_;  // And those that wait for these.
  absl::flat_hash_set<Address> seen_;
  RangeSet pages_;
  RangeSet needed_pages_;  // Have a block that a word plainly points to, so can't be withheld.
  std::size_t room_for_tables_ = kMaxCopiedTableBytes;
  Room room_for_mains_ = has_large_room ? kLargeRoom : kUsualRoom;
  std::vector<Word> unknown_;
};

}  // namespace

Buffer capture(std::span<const Range> roots) { return Capture().run(roots); }

bool has_left_some_out() { return left_libraries_out || left_blocks_out; }

std::optional<Buffer> capture_more_than(const Buffer& refused, std::span<const Range> roots) {
  const std::optional<Changes> changes = wire::decode<Changes>(refused);
  if (!changes || changes->tables == Tables::kNone) return std::nullopt;
  // Another thread may have been refused first.
  Tables tried = changes->tables;
  shared_tables.compare_exchange_strong(tried,
                                        tried == Tables::kLarge ? Tables::kHuge : Tables::kNone);
  return capture(roots);
}

std::optional<Buffer> capture_more_after(const Buffer& sent, std::span<const Range> roots) {
  for (std::atomic<bool>* has_room : {&has_large_room, &has_room_for_text, &sends_unseen}) {
    *has_room = true;
    if (Buffer more = capture(roots); more.size() > sent.size()) return more;
  }
  sends_unseen = false;  // They would only slow the loops to come.
  return std::nullopt;
}

Result<Buffer> capture_with(const std::string& libraries, const Buffer& sent,
                            std::span<const Range> roots) {
  const std::optional<Changes> changes = wire::decode<Changes>(sent);
  bool is_more = false;
  const std::vector<std::string> names = absl::StrSplit(libraries, '/');
  for (const std::string& name : names) {
    SystemLibrary* library = find_system_library(name);
    if (library == nullptr) return other_build_of(name);
    library->travels = true;
    is_more |= changes && std::ranges::count(changes->libraries, name) == 0;
  }
  if (!is_more) return other_build_of(libraries);
  return capture(roots);
}

}  // namespace tarn::globals
