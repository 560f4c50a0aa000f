#include "tarn/detail/mutable_members.hpp"

#include <link.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string_view>

namespace tarn::detail {
namespace {

int holds_writably(dl_phdr_info* object, std::size_t /*size*/, void* wanted) {
  const std::uintptr_t address = *static_cast<std::uintptr_t*>(wanted) - object->dlpi_addr;
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_W) != 0 &&
        address - segment.p_vaddr < segment.p_memsz)
      return 1;
  }
  return 0;
}

}  // namespace

bool require_read_only(const void* specimen, const char* signature) {
  auto address = reinterpret_cast<std::uintptr_t>(specimen);
  if (dl_iterate_phdr(holds_writably, &address) == 0) return true;
  std::string_view type = signature;
  type.remove_prefix(type.find("= ") + 2);
  std::fprintf(stderr,
               "tarn: a body, argument or result has a `mutable` member, but iterations share "
               "nothing but arrays. Remove `mutable`, or make the object a local variable of the "
               "body. Its type is %.*s\n",
               static_cast<int>(type.size() - 1), type.data());
  std::_Exit(EXIT_FAILURE);
}

}  // namespace tarn::detail
