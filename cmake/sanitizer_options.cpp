// The sanitizers' settings. They are linked into each program, since a worker has no environment.
#include <sanitizer/common_interface_defs.h>

#include <array>
#include <cstdio>

#define COMMON_OPTIONS "log_path=" REPORTS "/report:log_exe_name=1:allocator_may_return_null=1"

extern "C" {

// Tests start hundreds of processes, so each keeps little freed memory.
const char* __asan_default_options() { return COMMON_OPTIONS ":quarantine_size_mb=32"; }

// Without this, starting that runtime would send all reports back to standard error.
const char* __ubsan_default_options() { return COMMON_OPTIONS; }

const char* __tsan_default_options() {
  return COMMON_OPTIONS ":atexit_sleep_ms=0:report_signal_unsafe=0";
}

[[gnu::weak]] void __ubsan_get_current_report_data(const char** kind, const char** message,
                                                   const char** file, unsigned* line,
                                                   unsigned* column, char** address);

// g++ has a separate runtime for undefined behaviour, which ignores log_path. So this passes its
// findings to AddressSanitizer's.
void __ubsan_on_report() {
  const char* kind = nullptr;
  const char* message = nullptr;
  const char* file = nullptr;
  unsigned line = 0;
  unsigned column = 0;
  char* address = nullptr;
  __ubsan_get_current_report_data(&kind, &message, &file, &line, &column, &address);
  std::array<char, 1024> text{};
  std::snprintf(text.data(), text.size(), "SUMMARY: %s at %s:%u: %s", kind, file, line, message);
  __sanitizer_report_error_summary(text.data());
  __sanitizer_print_stack_trace();
}

}  // extern "C"
