#include "worker/globals/filesystem_blocks.hpp"

#include <execinfo.h>

#include <array>

#include "worker/globals/heap.hpp"
#include "worker/globals/objects.hpp"
#include "worker/globals/start.hpp"

namespace tarn::globals {
namespace {

bool is_filesystems(std::string_view symbol) {
  return symbol.starts_with("_ZNSt10filesystem") || symbol.starts_with("_ZNKSt10filesystem");
}

// Their code, sorted, if the program calls any. dladdr() doesn't know a library that has been
// moved.
const std::vector<Range>& find_functions() {
  const heap::Lock untracked;
  auto& functions = *new std::vector<Range>;
  const auto calls_one = [](const Object& object) {
    return std::ranges::any_of(object.imports(), is_filesystems);
  };
  if (std::ranges::none_of(own_objects(), calls_one)) return functions;
  for (const Object& library : runtime_objects()) {
    for (const Elf64_Sym& symbol : library.symbols()) {
      if (symbol.st_shndx != SHN_UNDEF && is_filesystems(library.name_of(symbol)))
        functions.push_back(
            {library.base() + symbol.st_value, library.base() + symbol.st_value + symbol.st_size});
    }
  }
  std::ranges::sort(functions);
  return functions;
}

}  // namespace

bool is_allocating_for_filesystem() {
  static const std::vector<Range>& kFunctions = find_functions();
  if (kFunctions.empty()) return false;
  std::array<void*, 16> frames{};
  const auto last = frames.begin() + backtrace(frames.data(), frames.size());
  const auto programs = std::find_if(frames.begin() + 1, last, [](void* frame) {
    return find_range(start().own_modules, address_of(frame)) != nullptr;
  });
  return programs != last && find_range(kFunctions, address_of(programs[-1])) != nullptr;
}

}  // namespace tarn::globals
