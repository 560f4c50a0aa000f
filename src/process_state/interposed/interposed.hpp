// The system's functions through which a body could reach state that its caller doesn't share.
// libtarn.so comes before their libraries, so the program and all of its libraries call its own.
// Each then calls the real one, and outside a body does nothing else.
#pragma once

#include <dlfcn.h>

#include <atomic>
#include <utility>

#include "process_state/ambient/ambient.hpp"
#include "process_state/ambient/descriptors.hpp"

// Defines `name`, with `real` for the function that it hides and `caller` for where it returns to.
#define TARN_INTERPOSE(Result, name, parameters, ...)                              \
  Result interposed_##name parameters __asm__(#name);                              \
  Result interposed_##name parameters {                                            \
    static constinit std::atomic<void*> next = nullptr;                            \
    if (next == nullptr) next = dlsym(RTLD_NEXT, #name);                           \
    const auto real = reinterpret_cast<decltype(&interposed_##name)>(next.load()); \
    const void* const caller = caller_of(__builtin_return_address(0));             \
    __VA_ARGS__;                                                                   \
  }

namespace tarn::ambient {

inline const void* caller_of(const void* return_address) {
  return redirected_caller != nullptr ? std::exchange(redirected_caller, nullptr) : return_address;
}

// Null unless a body has called from `code`, on its own thread.
Ambient* ambient_of(const void* code);
// Likewise, or on a thread that it started.
Descriptors* descriptors_of(const void* code);
// Whether a body, or a thread that it started, has called. It is slow if so.
bool is_bodys(const void* code);

template <class... Arguments>
void refuse(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
  const Kept kept;
  refuse_from_body(fmt::format(text, std::forward<Arguments>(arguments)...));
}

}  // namespace tarn::ambient
