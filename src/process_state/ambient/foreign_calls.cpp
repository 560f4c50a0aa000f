#include "process_state/ambient/foreign_calls.hpp"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "process_state/ambient/modes.hpp"
#include "process_state/globals/linking.hpp"

#define TARN_WATCHED_CALLS 2048
#define TARN_WATCHER_BYTES 32
#define TARN_TEXT_OF(number) #number
#define TARN_VALUE_OF(name) TARN_TEXT_OF(name)

#pragma GCC visibility push(hidden)
extern "C" {
[[gnu::used]] constinit std::atomic<bool> tarn_made_foreign_call = false;
[[gnu::used]] constinit std::array<std::uint64_t, TARN_WATCHED_CALLS> tarn_watched_functions{};
extern const char tarn_call_watchers[];  // NOLINT(readability-identifier-naming)
}
#pragma GCC visibility pop

// A watcher knows nothing of its function's arguments, so it touches only a register that has none.
// It tests globals::heap::is_in_bodys_code.
#ifdef __x86_64__
// clang-format off
asm(".pushsection .text\n"
    ".balign " TARN_VALUE_OF(TARN_WATCHER_BYTES) "\n"
    "tarn_call_watchers:\n"
    ".set tarn_watcher, 0\n"
    ".rept " TARN_VALUE_OF(TARN_WATCHED_CALLS) "\n"
    "  movq _ZN4tarn7globals4heap16is_in_bodys_codeE@gottpoff(%rip), %r11\n"
    "  cmpb $0, %fs:(%r11)\n"
    "  je 1f\n"
    "  movb $1, tarn_made_foreign_call(%rip)\n"
    "1:jmp *tarn_watched_functions + 8 * tarn_watcher(%rip)\n"
    "  .balign " TARN_VALUE_OF(TARN_WATCHER_BYTES) "\n"
    "  .set tarn_watcher, tarn_watcher + 1\n"
    ".endr\n"
    ".popsection");
// clang-format on
#endif

namespace tarn::ambient {
namespace {

// A star stands for any rest of a name.
constexpr const char* kAlikeEverywhere =
    // Tarn, and the language's runtime.
    "_ZN4tarn* _ZNK4tarn* __wrap_* _Zn* _Zd* _Unwind_* __cxa_guard_* __cxa_atexit __cxa_throw* "
    "__cxa_rethrow "
    "__cxa_allocate_exception __cxa_free_exception __cxa_begin_catch __cxa_end_catch "
    "__dynamic_cast "
    "__tls_get_addr __errno_location __mul* __div* __udiv* __mod* __umod* __popcount* __powi* "
    // What a sanitizer adds to every body.
    "__tsan_* __asan_* __ubsan_* "
    // Memory and text.
    "malloc calloc realloc free aligned_alloc posix_memalign memcpy memmove memset memcmp memchr "
    "__mem* strlen "
    "strcmp strncmp strcpy strncpy stpcpy strcat strchr strrchr strstr strtod strtof strtol "
    "strtoll strtoul "
    "strtoull qsort snprintf vsnprintf sprintf __snprintf_chk __sprintf_chk "
    // Strings, containers and exceptions.
    "_ZNSt7__cxx1112basic_string* _ZNKSt7__cxx1112basic_string* _ZNSa* _ZSt18_Rb_tree_* "
    "_ZSt28_Rb_tree_* "
    "_ZSt29_Rb_tree_* _ZNSt8__detail15_List_node_base* _ZNKSt8__detail20_Prime_rehash_policy* "
    "_ZSt11_Hash_bytes* _ZNSt13runtime_error* "
    // Plain printing, and pauses.
    "printf __printf_chk puts putchar _ZSt16__ostream_insert* _ZNSo9_M_insert* _ZNSols* "
    "_ZNSo3putEc "
    "_ZNSo5flushEv _ZSt4endl* _ZStls* _ZNKSt5ctypeIcE13_M_widen_initEv sleep usleep nanosleep";

// A program may point to these too.
constexpr const char* kHarmlessPointers =
    // What every program has, and the members and manipulators that C++ passes around.
    "__libc_start_main __once_proxy __cxa_* __gxx_* __gcc_* _ZNS* _ZNKS* _ZT* _ZSt* _ZN9__gnu_cxx* "
    "tolower toupper isalnum isalpha isdigit islower ispunct isspace isupper abs labs atoi atol "
    "atof";

bool are_all_watched = false;

template <const char* const& kPatterns>
bool is_among(std::string_view name) {
  static const std::vector<std::string> kListed = absl::StrSplit(kPatterns, ' ');
  return std::ranges::any_of(kListed, [&](std::string_view pattern) {
    return pattern.ends_with('*') ? name.starts_with(pattern.substr(0, pattern.size() - 1))
                                  : name == pattern;
  });
}

bool is_in_library(std::string_view start_of_name, globals::Address function) {
  static const std::vector<globals::Object> kObjects = globals::loaded_objects();
  return std::ranges::any_of(kObjects, [&](const globals::Object& object) {
    return object.file_name().starts_with(start_of_name) && object.range().holds(function);
  });
}

bool is_alike_everywhere(std::string_view name, globals::Address function) {
  return is_among<kAlikeEverywhere>(name) ||
         (!name.starts_with("fe") && is_in_library("libm.", function));
}

// Whether the program has a way to the world that passes no watcher.
[[maybe_unused]] bool can_call_unseen() {
  // What Tarn interposes is seen however it is called.
  const auto is_unseen = [](const auto& pointer) {
    const auto& [name, function] = pointer;
    return name.starts_with("_ZNSt6chrono") ||
           !(is_alike_everywhere(name, function) || is_among<kHarmlessPointers>(name) ||
             is_in_library("libtarn.", function));
  };
  return globals::has_unwrapped_calls() || program_reads_clock_inline() ||
         std::ranges::any_of(globals::functions_pointed_to(), is_unseen);
}

}  // namespace

void watch_foreign_calls() {
#ifdef __x86_64__
  std::size_t count = 0;
  globals::wrap_calls([&](std::string_view name, globals::Address function) {
    if (is_alike_everywhere(name, function) || ++count > tarn_watched_functions.size())
      return function;
    tarn_watched_functions[count - 1] = function;
    return globals::address_of(tarn_call_watchers) + (count - 1) * TARN_WATCHER_BYTES;
  });
  are_all_watched = count <= tarn_watched_functions.size() && !can_call_unseen();
#endif
}

bool has_made_foreign_call() { return !are_all_watched || tarn_made_foreign_call; }

void note_foreign_call() { tarn_made_foreign_call = true; }

void forget_foreign_calls() { tarn_made_foreign_call = false; }

}  // namespace tarn::ambient
