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
}  // namespace tarn::globals

[[gnu::section(".preinit_array"), gnu::used]] constexpr auto kAtLoad = tarn::globals::mark_load;

// The program's own static initialisers may call the library, so this comes before them.
[[gnu::constructor(101)]] static void at_start() {
  tarn::library::check_version(tarn::version::kOfProgram);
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
