#include "worker/globals/traps.hpp"

#include <sys/mman.h>

#include "worker/globals/globals.hpp"

namespace tarn::globals {
namespace {

// They change only while no body runs, so a body's signal handler may read them.
struct Traps {
  std::vector<Range> reserved;
  std::vector<Range> others;
};
Traps& state = *new Traps;

}  // namespace

bool traps::reserve(const Range& range) {
  void* wanted = reinterpret_cast<void*>(range.begin);
  // Only a hint, which Linux follows if the range is free.
  void* got = mmap(wanted, range.size(), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (got == wanted) {
    state.reserved.push_back(range);
  } else if (got != MAP_FAILED) {
    munmap(got, range.size());
  }
  return got == wanted;
}

void traps::note_poisoned(const Range& range) {
  state.others.push_back({range.begin + kPoison, range.end + kPoison});
}

void traps::note_withheld(const Range& range) { state.others.push_back(range); }

void traps::clear() {
  for (const Range& range : state.reserved) munmap(range.area().data(), range.size());
  state = {};
}

bool is_callers_address(const void* address) {
  const auto holds = [&](const Range& range) { return range.holds(address_of(address)); };
  return std::ranges::any_of(state.reserved, holds) || std::ranges::any_of(state.others, holds);
}

}  // namespace tarn::globals
