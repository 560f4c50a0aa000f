// The linker's --wrap=main makes this run in place of a program's main.

namespace tarn::library {
void before_main(const char* built_with);
}  // namespace tarn::library

namespace tarn::globals {
void mark_load();
}  // namespace tarn::globals

[[gnu::section(".preinit_array"), gnu::used]] constexpr auto kAtLoad = tarn::globals::mark_load;

extern "C" {

int __real_main(int count, char** arguments, char** environment);

int __wrap_main(int count, char** arguments, char** environment) {
  tarn::library::before_main(TARN_VERSION);
  return __real_main(count, arguments, environment);
}

}  // extern "C"
