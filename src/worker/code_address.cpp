#include "worker/code_address.hpp"

#include <link.h>

#include <span>
#include <vector>

namespace tarn::worker {
namespace {

struct LoadedObject {
  std::string build_id;
  std::uintptr_t base = 0;
  std::uintptr_t begin = UINTPTR_MAX;
  std::uintptr_t end = 0;
};

std::string build_id_in(const dl_phdr_info& object, const ElfW(Phdr) & notes) {
  const auto padded = [](std::size_t size) { return (size + 3) / 4 * 4; };
  const char* next = reinterpret_cast<const char*>(object.dlpi_addr + notes.p_vaddr);
  for (const char* end = next + notes.p_memsz; next + sizeof(ElfW(Nhdr)) <= end;) {
    const auto* note = reinterpret_cast<const ElfW(Nhdr)*>(next);
    const char* contents = next + sizeof *note + padded(note->n_namesz);
    if (note->n_type == NT_GNU_BUILD_ID) return {contents, note->n_descsz};
    next = contents + padded(note->n_descsz);
  }
  return {};
}

// The executable comes first.
std::vector<LoadedObject> loaded_objects() {
  std::vector<LoadedObject> objects;
  const auto add = [](dl_phdr_info* info, std::size_t, void* out) {
    auto& found = *static_cast<std::vector<LoadedObject>*>(out);
    LoadedObject object{.base = info->dlpi_addr};
    for (const auto& segment : std::span(info->dlpi_phdr, info->dlpi_phnum)) {
      if (segment.p_type == PT_NOTE && !found.empty())
        object.build_id += build_id_in(*info, segment);
      if (segment.p_type != PT_LOAD) continue;
      object.begin = std::min(object.begin, object.base + segment.p_vaddr);
      object.end = std::max(object.end, object.base + segment.p_vaddr + segment.p_memsz);
    }
    if (object.build_id.empty() && !found.empty()) object.build_id = info->dlpi_name;
    found.push_back(std::move(object));
    return 0;
  };
  dl_iterate_phdr(add, &objects);
  return objects;
}

const LoadedObject& executable() {
  static const LoadedObject kExecutable = loaded_objects().front();
  return kExecutable;
}

}  // namespace

CodeAddress address_of(const detail::Kernel& kernel) {
  const auto address = reinterpret_cast<std::uintptr_t>(&kernel);
  const auto holds_it = [&](const LoadedObject& object) {
    return address >= object.begin && address < object.end;
  };
  if (holds_it(executable())) return {{}, address - executable().base};
  const std::vector<LoadedObject> objects = loaded_objects();
  const auto found = std::find_if(objects.begin(), objects.end(), holds_it);
  TARN_CHECK(found != objects.end());
  return {found->build_id, address - found->base};
}

Result<const detail::Kernel*> kernel_at(const CodeAddress& address) {
  for (const LoadedObject& object :
       address.build_id.empty() ? std::vector{executable()} : loaded_objects()) {
    const std::uintptr_t kernel = object.base + address.offset;
    if (object.build_id == address.build_id && kernel >= object.begin && kernel < object.end)
      return reinterpret_cast<const detail::Kernel*>(kernel);
  }
  return fault(Code::kInvalid,
               "the body is in a shared library that a node lacks, or has in another build. Link "
               "that code into the program itself");
}

}  // namespace tarn::worker
