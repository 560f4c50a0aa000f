#include "worker/ambient/fortran_units.hpp"

#include <dlfcn.h>

#include <array>
#include <mutex>

#include "worker/ambient/ambient.hpp"
#include "worker/diagnostics/stops.hpp"
#include "worker/globals/linking.hpp"

namespace tarn::ambient {
namespace {

// How libgfortran.so.5 is told of a statement.
struct Statement {
  std::int32_t flags;
  std::int32_t unit;
};
constexpr std::int32_t kFailed = 3, kOpensFile = 1 << 8, kInquiresOfFile = 1 << 14,
                       kOpensNewUnit = 1 << 23;
constexpr std::size_t kPlaceOfNewUnit = 296;

// A body's new unit may have the number of one of main's. The body is then given this much less.
constexpr int kDisguise = 1 << 24;

enum class Verb : std::uint8_t {
  kOpen,
  kClose,
  kInquire,
  kRead,
  kWrite,
  kRewind,
  kBackspace,
  kEndFile,
  kFlush
};
constexpr std::array kFunctions{
    "_gfortran_st_open",      "_gfortran_st_close",   "_gfortran_st_inquire",
    "_gfortran_st_read",      "_gfortran_st_write",   "_gfortran_st_rewind",
    "_gfortran_st_backspace", "_gfortran_st_endfile", "_gfortran_st_flush"};
using Function = void (*)(Statement*);
std::array<Function, kFunctions.size()> reals;

std::mutex mutex;
std::set<int>& units() {
  static auto& open = *new std::set<int>;  // Loops may outlive statics.
  return open;
}

void note_in_main(Verb verb, const Statement& done) {
  const bool is_terminal = done.unit == 0 || done.unit == 5 || done.unit == 6;
  const bool opens = verb == Verb::kOpen ? !is_terminal || (done.flags & kOpensFile) != 0
                                         : (verb == Verb::kRead || verb == Verb::kWrite) &&
                                               done.unit > 0 && !is_terminal;
  if ((done.flags & kFailed) != 0 || !(opens || verb == Verb::kClose)) return;
  const std::lock_guard lock(mutex);
  opens ? void(units().insert(done.unit)) : void(units().erase(done.unit));
}

void run_in_body(Verb verb, Statement* statement, Function real) {
  if (verb == Verb::kOpen && (statement->flags & kOpensNewUnit) != 0) {
    real(statement);
    if ((statement->flags & kFailed) == 0 && caller_has_fortran_unit(statement->unit))
      **reinterpret_cast<std::int32_t**>(reinterpret_cast<std::byte*>(statement) +
                                         kPlaceOfNewUnit) -= kDisguise;
    return;
  }
  if (verb == Verb::kInquire && (statement->flags & kInquiresOfFile) != 0) return real(statement);
  if (caller_has_fortran_unit(statement->unit))
    diagnostics::stop(
        fmt::format("the body used the Fortran unit {}, which main has open. Read or write it in "
                    "main, and pass the values",
                    statement->unit));
  if (statement->unit < -kDisguise) statement->unit += kDisguise;
  if (verb == Verb::kRead || verb == Verb::kWrite) ++held.locks;
  real(statement);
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
  note_in_main(kVerb, *statement);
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

std::set<int> open_fortran_units() {
  const std::lock_guard lock(mutex);
  return units();
}

}  // namespace tarn::ambient
