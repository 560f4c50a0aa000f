#include "process_state/globals/address_space.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <limits>

#include "process_state/globals/objects.hpp"

namespace tarn::globals {
namespace {

// A mapping this large is a sanitizer's, and a word that falls in it is only a number.
constexpr std::size_t kShadowBytes = std::size_t{1} << 42;

}  // namespace

std::size_t page_size() { return static_cast<std::size_t>(getpagesize()); }

bool is_mapped(Address address) {
  void* page = reinterpret_cast<void*>(page_of(address));
  return msync(page, 1, MS_ASYNC) == 0 || errno != ENOMEM;
}

// The address is only a hint, which Linux follows if the range is free.
bool map_if_free(const Range& pages, int protection) {
  void* wanted = reinterpret_cast<void*>(pages.begin);
  void* got =
      mmap(wanted, pages.size(), protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (got != wanted && got != MAP_FAILED) munmap(got, pages.size());
  return got == wanted;
}

bool protect(const Range& pages, int protection) {
  return mprotect(reinterpret_cast<void*>(pages.begin), pages.size(), protection) == 0;
}

std::vector<Range> ranges_in(const RangeSet& set) {
  std::vector<Range> ranges;
  for (const auto& [begin, end] : set.runs()) ranges.push_back({begin, end});
  return ranges;
}

Range executable() { return loaded_objects().front().range(); }

std::vector<Range> modules() {
  std::vector<Range> ranges;
  for (const Object& object : loaded_objects()) ranges.push_back(object.range());
  std::ranges::sort(ranges);
  return ranges;
}

std::vector<Range> mappings() {
  std::vector<Range> ranges;
  std::ifstream lines("/proc/self/maps");
  char dash = 0;
  char readable = 0;
  for (Range range; lines >> std::hex >> range.begin >> dash >> range.end >> readable;) {
    if (readable == 'r' && range.size() < kShadowBytes) ranges.push_back(range);
    lines.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return ranges;
}

std::vector<Snapshot::Part> changed_stretches(const std::vector<Snapshot::Part>& parts) {
  const std::size_t page = page_size();
  std::vector<Snapshot::Part> stretches;
  for (const auto& [live, saved] : parts) {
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

Range inner_pages(Area area) {
  const std::size_t page = page_size();
  const Range whole = range_of(area);
  const Address begin = (whole.begin / page + 1) * page;
  return {begin, std::max(begin, (whole.end - 1) / page * page)};
}

}  // namespace tarn::globals
