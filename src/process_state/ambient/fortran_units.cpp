#include "process_state/ambient/fortran_units.hpp"

#include <absl/strings/match.h>
#include <dlfcn.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <mutex>

#include "process_state/ambient/ambient.hpp"
#include "process_state/ambient/deputy.hpp"
#include "process_state/ambient/fortran_procedures.hpp"
#include "process_state/globals/linking.hpp"
#include "worker/diagnostics/stops.hpp"

// The linker gives the bounds of that section.
extern "C" [[gnu::visibility("hidden")]] const char __start_tarn_fortran, __stop_tarn_fortran;

namespace tarn::ambient {
namespace {

// How libgfortran.so.5 is told of a statement. It reads only the fields that `flags` names.
struct Statement {
  std::int32_t flags = 0;
  std::int32_t unit = 0;
  std::array<void*, 4> others{};
  std::int32_t* status = nullptr;
};
struct Inquiry : Statement {
  std::int32_t* exists;
  std::int32_t* is_open;
};
struct Opening : Statement {
  std::array<void*, 3> before{};
  const char* kind = "scratch";
  std::size_t kind_length = std::strlen(kind);
  std::array<void*, 26> between{};
  std::int32_t* new_unit = nullptr;
  std::array<void*, 8> after{};
};
constexpr std::int32_t kFailed = 3, kHasStatus = 1 << 5;
constexpr std::int32_t kOpensFile = 1 << 8, kOpensKind = 1 << 9, kOpensNewUnit = 1 << 23;
// blank, delim, pad, decimal, round and sign.
constexpr std::int32_t kOpensWithModes = 1 << 12 | 1 << 15 | 1 << 16 | 1 << 18 | 1 << 20 | 1 << 21;
constexpr std::int32_t kInquiresIfOpen = 1 << 8, kInquiresOfFile = 1 << 14;
constexpr std::int32_t kInquiresFurther = ~(2 * kInquiresIfOpen - 1);

enum class Verb : std::uint8_t {
  kOpen,
  kClose,
  kInquire,
  kRead,
  kWrite,
  kRewind,
  kBackspace,
  kEndFile,
  kFlush,
  kWait
};
constexpr std::array kFunctions{"_gfortran_st_open",      "_gfortran_st_close",
                                "_gfortran_st_inquire",   "_gfortran_st_read",
                                "_gfortran_st_write",     "_gfortran_st_rewind",
                                "_gfortran_st_backspace", "_gfortran_st_endfile",
                                "_gfortran_st_flush",     "_gfortran_st_wait_async"};
using Function = void (*)(Statement*);
std::array<Function, kFunctions.size()> reals;

std::mutex mutex;
std::set<int>& units() {
  static auto& open = *new std::set<int>;  // Loops may outlive statics.
  return open;
}

std::atomic<bool> has_body_opened = false;

constexpr int kInputUnit = 5, kOutputUnit = 6;

bool is_terminals(int unit) { return unit == 0 || unit == kInputUnit || unit == kOutputUnit; }

void note(Verb verb, const Statement& done) {
  const bool is_terminal = is_terminals(done.unit);
  const bool opens = verb == Verb::kOpen ? !is_terminal || (done.flags & kOpensFile) != 0
                                         : (verb == Verb::kRead || verb == Verb::kWrite) &&
                                               done.unit > 0 && !is_terminal;
  if ((done.flags & kFailed) != 0 || !(opens || verb == Verb::kClose)) return;
  const std::lock_guard lock(mutex);
  opens ? void(units().insert(done.unit)) : void(units().erase(done.unit));
}

// No other iteration can come upon it.
bool is_private(const Opening& opening) {
  return (opening.flags & kOpensNewUnit) != 0 && (opening.flags & kOpensKind) != 0 &&
         absl::StartsWithIgnoreCase({opening.kind, opening.kind_length}, "scratch");
}

[[gnu::section("tarn_fortran"), gnu::noinline]] void pass_on(Function real, Statement* statement) {
  real(statement);
  asm volatile("");  // Its frame must stay.
}

[[noreturn]] void refuse_statement(std::string cause) {
  deputy::send_to_program();
  diagnostics::stop(std::move(cause));
}

void refuse_if_mains(int unit) {
  if (Descriptors::current() != nullptr && caller_has_fortran_unit(unit))
    refuse_statement(
        fmt::format("the body used the Fortran unit {}, which main has open. Read or write it in "
                    "main, and pass the values",
                    unit));
}

// Any name may lead to a file that main has open, and then all but its existence depends on that.
void check_inquiry_of_file(const Statement& inquiry) {
  if ((inquiry.flags & (kInquiresIfOpen | kInquiresFurther) & ~kInquiresOfFile) != 0 &&
      caller_has_fortran_units())
    ask_for_caller(
        "its body inquires about a file by name while main has a Fortran unit open, which may be "
        "that file's. Inquire in main, and pass the answer");
}

void run_in_body(Verb verb, Statement* statement, Function real) {
  const bool has_no_unit = (verb == Verb::kOpen && (statement->flags & kOpensNewUnit) != 0) ||
                           (verb == Verb::kInquire && (statement->flags & kInquiresOfFile) != 0);
  const bool is_mains = !has_no_unit && caller_has_fortran_unit(statement->unit);
  // As in the search for a free unit.
  if (is_mains && verb == Verb::kInquire && (statement->flags & kInquiresFurther) == 0) {
    real(statement);
    if ((statement->flags & kInquiresIfOpen) != 0) *static_cast<Inquiry*>(statement)->is_open = 1;
    return;
  }
  if (is_mains) refuse_if_mains(statement->unit);
  if (has_no_unit && verb == Verb::kInquire) check_inquiry_of_file(*statement);
  if (verb == Verb::kOpen && !has_no_unit && is_terminals(statement->unit) &&
      (statement->flags & kOpensFile) == 0 && (statement->flags & kOpensWithModes) != 0)
    refuse_statement(
        "the body changed the settings of Fortran's terminal, which main would not see. Put them "
        "in each statement");
  if (verb == Verb::kOpen && !is_private(*static_cast<Opening*>(statement))) {
    has_body_opened = true;
    refuse_statement(kOpensUnit);
  }
  const bool changes_units = verb == Verb::kOpen || verb == Verb::kClose;
  if (changes_units || verb == Verb::kRead || verb == Verb::kWrite) ++held.locks;
  pass_on(real, statement);
  if (!changes_units) return;
  --held.locks;
  const Kept kept;
  note(verb, *statement);
}

void close(int unit) {
  std::int32_t status = 0;
  Opening closing{{.flags = kHasStatus, .unit = unit, .status = &status}};
  reals[static_cast<std::size_t>(Verb::kClose)](&closing);
}

// A unit is locked from the start of a read or write until one of these.
constexpr std::array kEnds{"_gfortran_st_read_done", "_gfortran_st_write_done"};
std::array<Function, kEnds.size()> real_ends;

template <std::size_t kWhich>
void end_transfer(Statement* statement) {
  real_ends[kWhich](statement);
  if (held.locks > 0) --held.locks;
}

template <std::size_t kWhich>
void run(Statement* statement) {
  constexpr auto kVerb = static_cast<Verb>(kWhich);
  if (Descriptors::current() != nullptr) return run_in_body(kVerb, statement, reals[kWhich]);
  reals[kWhich](statement);
  note(kVerb, *statement);
}

template <std::size_t... kWhich>
void watch(std::index_sequence<kWhich...> /*all*/) {
  reals = {reinterpret_cast<Function>(dlsym(RTLD_DEFAULT, kFunctions[kWhich]))...};
  if (reals.front() != nullptr) (globals::redirect(kFunctions[kWhich], run<kWhich>), ...);
}

}  // namespace

void watch_fortran_units() {
  watch(std::make_index_sequence<kFunctions.size()>{});
  for (std::size_t k = 0; k < kEnds.size(); ++k) {
    real_ends[k] = reinterpret_cast<Function>(dlsym(RTLD_DEFAULT, kEnds[k]));
    if (real_ends[k] != nullptr)
      globals::redirect(kEnds[k], std::array{end_transfer<0>, end_transfer<1>}[k]);
  }
}

void watch_procedures_of_units() {
  const auto watch_all = [](std::initializer_list<std::string_view> procedures,
                            void (*check)(const Arguments&)) {
    for (const std::string& name : fortran_imports(procedures)) call_after(name, check);
  };
  // A longer integer begins with its low bytes. Only flush can do without a unit.
  watch_all({"fgetc", "fputc", "flush", "fnum", "fseek", "fstat", "ftell", "isatty", "ttynam"},
            [](const Arguments& given) {
              if (given[0] != 0) refuse_if_mains(*std::bit_cast<const std::int32_t*>(given[0]));
            });
  watch_all({"fget"}, [](const Arguments&) { refuse_if_mains(kInputUnit); });
  watch_all({"fput"}, [](const Arguments&) { refuse_if_mains(kOutputUnit); });
  // As a function, it is first given the place of its result.
  if (fortran_imports({"ttynam"}).contains("_gfortran_ttynam"))
    call_after("_gfortran_ttynam",
               [](const Arguments& given) { refuse_if_mains(static_cast<int>(given[2])); });
}

void reserve_fortran_units(const std::set<int>& callers) {
  static auto& reserved = *new std::set<int>;
  std::int32_t status = 0;
  // A new unit gets the highest number below -9 that is free.
  for (std::int32_t unit = -1; std::ranges::any_of(
           callers, [&](int wanted) { return wanted < unit && !reserved.contains(wanted); });) {
    Opening opening{{.flags = kHasStatus | kOpensKind | kOpensNewUnit, .status = &status}};
    opening.new_unit = &unit;
    reals[static_cast<std::size_t>(Verb::kOpen)](&opening);
    if (status != 0) break;
    reserved.insert(unit);
  }
  std::erase_if(reserved, [&](int unit) {
    if (callers.contains(unit)) return false;
    close(unit);
    return true;
  });
}

std::set<int> open_fortran_units() {
  const std::lock_guard lock(mutex);
  return units();
}

bool passes_on_a_statement(const void* code) {
  return code >= &__start_tarn_fortran && code < &__stop_tarn_fortran;
}

bool have_bodies_opened_units() { return has_body_opened; }

void close_bodies_units() {
  const std::lock_guard lock(mutex);
  for (const int unit : std::exchange(units(), {})) close(unit);
  has_body_opened = false;
}

}  // namespace tarn::ambient
