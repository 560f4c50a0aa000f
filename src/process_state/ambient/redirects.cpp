#include "process_state/ambient/redirects.hpp"

#include <dlfcn.h>
#include <pthread.h>
#include <sys/stat.h>
#include <threads.h>

#include "process_state/ambient/ambient.hpp"
#include "process_state/ambient/deputy.hpp"
#include "process_state/ambient/descriptors.hpp"
#include "process_state/ambient/environment.hpp"
#include "process_state/ambient/fortran_flags.hpp"
#include "process_state/ambient/fortran_procedures.hpp"
#include "process_state/ambient/fortran_units.hpp"
#include "process_state/globals/linking.hpp"

namespace tarn::ambient {
namespace {

int* errno_location() {
  if (Ambient* ambient = Ambient::current())
    ambient->ask_for_serial(
        "the body uses errno, as std::stod and its kin do, and an earlier iteration may have set "
        "it. Test results with std::isnan, and parse with std::from_chars");
  return &errno;
}

void refuse_thread_specific(const char* name) {
  if (Ambient::current() != nullptr)
    refuse_from_body(
        fmt::format("the body called {}, whose values stay with main's thread. Use "
                    "thread_local, or call the library that does this only in main",
                    name));
}

void* thread_specific(pthread_key_t key) {
  refuse_thread_specific("pthread_getspecific");
  return pthread_getspecific(key);
}

void* thread_specific_in_c(tss_t key) {
  refuse_thread_specific("tss_get");
  return tss_get(key);
}

void fortran_random() {
  refuse_from_body(
      "the body used random_number, rand or their seeds, whose numbers depend on where and how "
      "often an "
      "iteration runs. "
      "Draw them from tarn::Random(seed, index), and pass them in");
}

void fortran_arguments() {
  refuse_from_body(
      "the body read the command line, which stays with main. Read it there, and pass the values");
}

void fortran_process_state(const Arguments& /*arguments*/) {
  if (Descriptors::current() != nullptr)
    ask_for_caller("the body uses errno or umask, which stay with main. Use them there");
}

locale_t use_locale(locale_t locale) {
  if (Ambient* ambient = Ambient::current(); ambient != nullptr && locale != locale_t{})
    ambient->hold({.environment = true});
  return uselocale(locale);
}

void* open_library(const char* name, int flags) {
  void* const library = dlopen(name, flags);
  if (library == nullptr && Descriptors::current() != nullptr)
    ask_for_caller("the body gives dlopen a library that a worker can't open. Link it instead");
  return library;
}

mode_t set_umask(mode_t mask) {
  if (Descriptors::current() == nullptr) return umask(mask);
  ask_for_caller("the body calls umask, whose setting stays with main. Call it there");
  return 0;
}

}  // namespace

void redirect_own_modules() {
  globals::redirect("__errno_location", errno_location);
  globals::redirect("pthread_getspecific", thread_specific);
  globals::redirect("tss_get", thread_specific_in_c);
  globals::redirect("dlopen", open_library);
  globals::redirect("umask", set_umask);
  globals::redirect("uselocale", use_locale);
  for (const std::string& name : fortran_imports(
           {"rand", "irand", "srand", "random", "arandom", "random_seed", "random_init"}))
    globals::redirect(name, fortran_random);
  for (const std::string& name :
       fortran_imports({"iargc", "getarg", "get_command", "get_command_argument"}))
    globals::redirect(name, fortran_arguments);
  for (const std::string& name : fortran_imports({"ierrno", "gerror", "perror", "umask"}))
    call_after(name, fortran_process_state);
  redirect_descriptor_calls();
  deputy::watch_calls();
  watch_fortran_units();
  watch_procedures_of_units();
  watch_fortran_flags();
  hide_environment();
}

}  // namespace tarn::ambient
