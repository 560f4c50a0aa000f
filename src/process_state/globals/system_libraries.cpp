#include "process_state/globals/system_libraries.hpp"

#include "process_state/globals/start.hpp"
#include "process_state/globals/variables.hpp"

namespace tarn::globals {

SystemLibrary::SystemLibrary(const Object& library)
    : object(library), range(library.range()), loaded(areas_of(library)) {}

const std::deque<SystemLibrary>& list_system_libraries() {
  for (const Object& object : program_objects()) {
    if (kind_of(object) == Kind::kSystem) system_libraries().emplace_back(object);
  }
  return system_libraries();
}

// Never destroyed, since destructors of globals may launch loops.
std::deque<SystemLibrary>& system_libraries() {
  static auto& libraries = *new std::deque<SystemLibrary>;
  return libraries;
}

SystemLibrary* find_system_library(std::string_view file_name) {
  for (SystemLibrary& library : system_libraries()) {
    if (library.object.file_name() == file_name) return &library;
  }
  return nullptr;
}

const SystemLibrary* system_library_at(Address address) {
  for (const SystemLibrary& library : system_libraries()) {
    if (library.range.covers({address, address + 1})) return &library;
  }
  return nullptr;
}

bool is_in_travelling_module(Address address) {
  const SystemLibrary* library = system_library_at(address);
  return library != nullptr ? library->travels.load()
                            : find_range(start().own_modules, address) != nullptr;
}

Status other_build_of(std::string_view library) {
  return fault(Code::kInvalid,
               "a body uses {}, and a node has another build of it than this machine, so it can't "
               "be given main's state. Install the same version on every node, or link it into the "
               "program",
               library);
}

}  // namespace tarn::globals
