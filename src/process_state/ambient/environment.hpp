// A worker's environment is not main's, so a body must not walk it.
#pragma once

namespace tarn::ambient {

// In a worker that has no other thread yet: makes the program's `environ` lead to a page that can't
// be read. The C library and the rest of the runtime go on with a variable of their own.
void hide_environment();
bool is_hidden_environment(const void* address);

inline constexpr const char* kReadEnvironment =
    "the body read the environment, which stays with main. Read it there, and pass the values";

}  // namespace tarn::ambient
