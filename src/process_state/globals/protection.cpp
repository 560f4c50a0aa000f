#include "process_state/globals/protection.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <mutex>

#include "process_state/globals/addresses.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/heap.hpp"
#include "process_state/globals/library_guard.hpp"

namespace tarn::globals {
namespace {

constexpr std::size_t kMostOpenPages = 8;
constexpr std::size_t kMostPageBytes = std::size_t{64} << 10;

// A signal handler may take it, as its holders write no protected page.
class SpinLock {
 public:
  void lock() {
    while (held_.test_and_set(std::memory_order_acquire)) sched_yield();
  }
  void unlock() { held_.clear(std::memory_order_release); }

 private:
  std::atomic_flag held_;
};

struct Disabled : Range {
  std::string cause;
};

struct State {
  SpinLock lock;
  std::vector<Range> variables;
  std::vector<Range> watched;
  std::vector<Range> withheld;
  std::vector<Disabled> disabled;
  // A watched page also holds things that may be written, such as std::cout. It is then left open
  // until the next look, which compares it with a copy.
  std::array<Address, kMostOpenPages> open_pages{};
  std::array<std::array<Word, kMostPageBytes / sizeof(Word)>, kMostOpenPages> copies{};
  std::atomic<std::size_t> open_count = 0;
  std::atomic<Address> written = 0;

  Area copy_of(std::size_t page) { return Area(copies[page]).first(page_size() / sizeof(Word)); }
};
// The ranges change only while no body runs. A worker never runs its destructor.
constinit State state;

template <class Ranges>
const typename Ranges::value_type* find_byte(const Ranges& sorted, Address address) {
  const auto* range = find_range(sorted, address);
  return range != nullptr && address < range->end ? range : nullptr;
}

void close_pages() {
  for (std::size_t k = 0; k < state.open_count; ++k) {
    const Range page = pages_around({state.open_pages[k], state.open_pages[k] + 1});
    protect(page, PROT_READ);
    for_each_difference(page.area(), state.copy_of(k), [&](std::size_t begin, std::size_t end) {
      for (Address at = page.begin + begin * sizeof(Word); begin < end; ++begin, at += sizeof(Word))
        if (find_byte(state.variables, at) != nullptr) state.written = at;
    });
  }
  state.open_count = 0;
}

void open_page(Address address) {
  if (state.open_count == kMostOpenPages) close_pages();
  const Range page = pages_around({address, address + 1});
  state.open_pages[state.open_count] = page.begin;
  copy_words(page.area(), state.copy_of(state.open_count++).data());
  protect(page, PROT_READ | PROT_WRITE);
}

}  // namespace

Protection::Protection(std::vector<Range> variables, std::vector<Range> withheld, bool watch) {
  RangeSet hidden;
  for (const Range& pages : withheld) hidden.add(pages.begin, pages.end);
  RangeSet watched;
  for (std::size_t k = 0; watch && k < variables.size(); ++k)
    watched.add(pages_around(variables[k]).begin, pages_around(variables[k]).end);
  std::vector<Range> watched_pages = ranges_in(watched.without(hidden));
  withheld = ranges_in(hidden);

  const std::lock_guard lock(state.lock);
  state.variables.swap(variables);
  state.watched.swap(watched_pages);
  state.withheld.swap(withheld);
  for (const Range& pages : state.watched) holds_ &= protect(pages, PROT_READ);
  for (const Range& pages : state.withheld) holds_ &= protect(pages, PROT_NONE);
}

Protection::~Protection() {
  const std::lock_guard lock(state.lock);
  for (const auto* ranges : {&state.watched, &state.withheld}) {
    for (const Range& pages : *ranges) protect(pages, PROT_READ | PROT_WRITE);
  }
  state.withheld.clear();
  state.open_count = 0;
  state.written = 0;
}

std::vector<Range> readable_variables() {
  RangeSet variables;
  RangeSet withheld;
  for (const Range& range : state.variables) variables.add(range.begin, range.end);
  for (const Range& range : state.withheld) withheld.add(range.begin, range.end);
  return ranges_in(variables.without(withheld));
}

void disable(const Object& library, std::string_view why) {
  const std::string cause = fmt::format("the body called {}, {}", library.file_name(), why);
  for (const Range& code : library.code_pages()) {
    const std::lock_guard lock(state.lock);
    if (find_byte(state.disabled, code.begin) == nullptr) state.disabled.push_back({code, cause});
    std::ranges::sort(state.disabled, {}, &Range::begin);
    protect(code, PROT_READ);
  }
}

bool resume_after_fault(const void* place, bool in_body, bool on_bodys_thread) {
  const Address address = address_of(place);
  if (absorb_library_fault(address, in_body || on_bodys_thread)) return true;
  std::unique_lock lock(state.lock);
  if (!in_body && find_byte(state.disabled, address) != nullptr) {
    lock.unlock();
    while (true) pause();
  }
  if (find_byte(state.watched, address) == nullptr) return false;
  if (find_byte(state.variables, address) != nullptr) {
    state.written = address;
    if (in_body) return false;
  }
  open_page(address);
  return true;
}

const void* first_write() {
  if (state.open_count.load(std::memory_order_relaxed) > 0) [[unlikely]] {
    const std::lock_guard lock(state.lock);
    close_pages();
  }
  return reinterpret_cast<const void*>(state.written.load(std::memory_order_relaxed));
}

std::optional<Status> explain_fault(const void* place) {
  const Address address = address_of(place);
  if (const Disabled* library = find_byte(state.disabled, address))
    return Status{Code::kBodyFailed, library->cause};
  if (find_byte(state.withheld, address) == nullptr && !heap::is_tracked(address) &&
      (!is_callers({address, address + 1}) || find_range(modules(), address) != nullptr))
    return std::nullopt;
  return fault(Code::kBodyFailed, Reason::kUsedCallersMemory,
               "the body used a global, of the program or a library, that main made to point into "
               "its own memory, or into a library that it opened with dlopen, or one that is too "
               "large to send. Pass that data as an argument, and link the library into the "
               "program or call it only in main");
}

}  // namespace tarn::globals
