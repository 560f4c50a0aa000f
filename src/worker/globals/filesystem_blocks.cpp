#include "worker/globals/filesystem_blocks.hpp"

#include <dlfcn.h>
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

bool program_uses_filesystem() {
  const heap::Lock untracked;
  return std::ranges::any_of(own_objects(), [](const Object& object) {
    return std::ranges::any_of(object.imports(), is_filesystems);
  });
}

}  // namespace

bool is_allocating_for_filesystem() {
  static const bool kMayBe = program_uses_filesystem();
  if (!kMayBe) return false;
  std::array<void*, 16> frames{};
  const auto last = frames.begin() + backtrace(frames.data(), frames.size());
  const auto programs = std::find_if(frames.begin() + 1, last, [](void* frame) {
    return find_range(start().own_modules, address_of(frame)) != nullptr;
  });
  Dl_info callee{};
  return programs != last && dladdr(programs[-1], &callee) != 0 && callee.dli_sname != nullptr &&
         is_filesystems(callee.dli_sname);
}

}  // namespace tarn::globals
