// The linker's --wrap=main makes this run in place of a program's main.

namespace tarn::library {
void before_main(const char* built_with);
}  // namespace tarn::library

extern "C" {

int __real_main(int count, char** arguments, char** environment);

int __wrap_main(int count, char** arguments, char** environment) {
  tarn::library::before_main(TARN_VERSION);
  return __real_main(count, arguments, environment);
}

}  // extern "C"
