#include "process_state/ambient/fortran_flags.hpp"

#include <dlfcn.h>

#include <array>

#include "process_state/ambient/ambient.hpp"
#include "process_state/globals/linking.hpp"

namespace tarn::ambient {
namespace {

void (*real_get_flag)(const int* flag, void* value) = nullptr;
void (*real_set_flag)(const int* flag, void* value) = nullptr;
void (*real_set_status)(void* status) = nullptr;
void (*real_enter)(void* saved) = nullptr;
void (*real_leave)(void* saved) = nullptr;

// A procedure that itself uses those modules begins with no flag raised, and puts the old ones back
// as it ends. This is the outermost.
struct Procedure {
  const void* saved = nullptr;
  std::uint16_t known_before = 0;
};
[[gnu::tls_model("initial-exec")]] constinit thread_local Procedure procedure;

// From an ieee_flag_type.
int flag_of(int number) {
  constexpr std::array kFlags{FE_INVALID, FE_OVERFLOW, FE_DIVBYZERO, FE_UNDERFLOW, FE_INEXACT};
  return number >= 1 && number <= std::ssize(kFlags) ? kFlags[number - 1] : 0;
}

// Such a program has been told all that its earlier loops raised, so a serial loop can answer.
void get_flag(const int* flag, void* value) {
  if (Ambient* ambient = Ambient::current();
      ambient != nullptr && (flag_of(*flag) & ~held.known_flags) != 0)
    ambient->ask_for_serial(
        "the body calls ieee_get_flag for a flag that earlier iterations may have raised. Clear it "
        "with ieee_set_flag first, in every iteration");
  real_get_flag(flag, value);
}

void set_flag(const int* flag, void* value) {
  if (Ambient* ambient = Ambient::current();
      ambient != nullptr && (held.known_flags & flag_of(*flag)) == 0) {
    ambient->hold({.environment = true});
    ambient->note_flags_cleared(flag_of(*flag));
  }
  real_set_flag(flag, value);
}

void set_status(void* status) {
  if (Ambient::current() != nullptr && procedure.saved == nullptr) held.known_flags = 0;
  real_set_status(status);
}

void enter(void* saved) {
  if (Ambient::current() != nullptr && held.known_flags != FE_ALL_EXCEPT)
    procedure = {saved, std::exchange(held.known_flags, FE_ALL_EXCEPT)};
  real_enter(saved);
}

void leave(void* saved) {
  if (saved == procedure.saved) held.known_flags = std::exchange(procedure, {}).known_before;
  real_leave(saved);
}

template <class Function>
void watch(const char* name, Function*& real, Function* own) {
  real = reinterpret_cast<Function*>(dlsym(RTLD_DEFAULT, name));
  if (real != nullptr) globals::redirect(name, own);
}

}  // namespace

void watch_fortran_flags() {
  watch("__ieee_exceptions_MOD_ieee_get_flag", real_get_flag, get_flag);
  watch("__ieee_exceptions_MOD_ieee_set_flag", real_set_flag, set_flag);
  watch("__ieee_exceptions_MOD_ieee_set_status", real_set_status, set_status);
  watch("_gfortran_ieee_procedure_entry", real_enter, enter);
  watch("_gfortran_ieee_procedure_exit", real_leave, leave);
}

}  // namespace tarn::ambient
