// What the watcher's files share.
#pragma once

#include <dlfcn.h>
#include <sys/types.h>

#include <atomic>
#include <ctime>
#include <optional>
#include <string_view>

#include "node/watcher/notes.hpp"

// Defines a function of the C library's. Every argument and result is passed as a whole number is.
#define TARN_EXPORT(name, ...)                                                                   \
  [[gnu::visibility("default")]] long watched_##name(long a, long b, long c, long d,             \
                                                     long e) __asm__(#name);                     \
  long watched_##name([[maybe_unused]] long a, [[maybe_unused]] long b, [[maybe_unused]] long c, \
                      [[maybe_unused]] long d, [[maybe_unused]] long e) {                        \
    __VA_ARGS__;                                                                                 \
  }

// The function that it hides.
#define TARN_NEXT(name)                                                            \
  [] {                                                                             \
    static constinit std::atomic<void*> known = nullptr;                           \
    if (known == nullptr) known = ::dlsym(RTLD_NEXT, #name);                       \
    return reinterpret_cast<long (*)(long, long, long, long, long)>(known.load()); \
  }()

namespace tarn::node::watcher {

// Async-signal-safe.
void tell(Note::Kind kind, std::string_view path, int call = 0);

// Whether no task has run in this process, or a thread of Python's has called for a library whose
// probes are harmless. It runs Python.
bool is_harmless_probe();

// The rest are async-signal-safe. An empty path stands for the `folder` itself.

// Whether it lies in the task's temporary folder.
bool is_temporary(int folder, const char* path);

// These give what a system call would, or nothing if it must be refused.
std::optional<long> set_mode(int folder, const char* path, mode_t mode);
std::optional<long> set_times(int folder, const char* path, const timespec* times);

// Gives the `result` of a call that has filled the `struct stat` at this address.
long with_attributes(long result, long address);

}  // namespace tarn::node::watcher
