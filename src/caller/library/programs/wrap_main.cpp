// The linker's --wrap=main makes this run in place of a program's main.

namespace tarn::version {
extern const char kOfProgram[];
}  // namespace tarn::version

namespace tarn::library {
void check_version(const char* built_with);
void before_main(const char* built_with);
}  // namespace tarn::library

namespace tarn::globals {
void mark_load();
void take_over(const char* name, int& variable);
}  // namespace tarn::globals

// An executable holds those of the C library's variables that it names, unless it is compiled with
// -fPIC. These stand in for any that only such code names, and so travel as the program's own.
namespace c_library {
int signgam, optind, opterr, optopt;
}  // namespace c_library

[[gnu::section(".preinit_array"), gnu::used]] constexpr auto kAtLoad = tarn::globals::mark_load;

// The program's own static initialisers may call the library, so this comes before them.
[[gnu::constructor(101)]] static void at_start() {
  tarn::library::check_version(tarn::version::kOfProgram);
  tarn::globals::take_over("signgam", c_library::signgam);
  tarn::globals::take_over("optind", c_library::optind);
  tarn::globals::take_over("opterr", c_library::opterr);
  tarn::globals::take_over("optopt", c_library::optopt);
}

// The linker puts this after the executable's thread_local variables. They then have whole pages to
// themselves, which a worker can write-protect.
asm(".tls_common tarn_last_thread_local, 4096, 4096");

extern "C" {

int __real_main(int count, char** arguments, char** environment);

int __wrap_main(int count, char** arguments, char** environment) {
  tarn::library::before_main(tarn::version::kOfProgram);
  return __real_main(count, arguments, environment);
}

}  // extern "C"
