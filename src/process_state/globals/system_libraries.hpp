// The libraries of kind kSystem. A program may link dozens that no body uses, so the state of each
// stays with the caller until one does.
#pragma once

#include <atomic>
#include <deque>

#include "base/status.hpp"
#include "process_state/globals/objects.hpp"

namespace tarn::globals {

struct SystemLibrary {
  explicit SystemLibrary(const Object& library);

  const Object object;
  const Range range;
  const Snapshot loaded;  // Its variables before its initialisers. Changes are counted from here.
  // In a caller it is never cleared. In a worker it follows the capture that is applied.
  std::atomic<bool> travels = false;
};

// Once, before any initialiser has run.
const std::deque<SystemLibrary>& list_system_libraries();
// Empty until then.
std::deque<SystemLibrary>& system_libraries();
SystemLibrary* find_system_library(std::string_view file_name);
const SystemLibrary* system_library_at(Address address);

// Whether it lies in one of the program's own modules, or in a system library that travels.
bool is_in_travelling_module(Address address);

// For the note that a loop runs serially, since a user can't change such a library's variables.
inline constexpr const char* kCureForLibrary =
    "To keep it parallel, call that library only before the loop, or use functions of it that keep "
    "no state";

Status other_build_of(std::string_view library);

}  // namespace tarn::globals
