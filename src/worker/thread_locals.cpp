#include "worker/thread_locals.hpp"

#include <algorithm>

#include "worker/globals/objects.hpp"

namespace tarn::worker {
namespace {

// The variables of a library that starts threads describe real threads.
std::vector<globals::Address> bases_of_own_modules() {
  std::vector<globals::Address> bases;
  for (const globals::Object& object : globals::program_objects()) {
    if (object.path().empty() || !(is_system_library(object) || starts_threads(object)))
      bases.push_back(object.base());
  }
  return bases;
}

}  // namespace

ThreadLocals::ThreadLocals() {
  static const std::vector<globals::Address> kBases = bases_of_own_modules();
  const auto add_part = [](dl_phdr_info* object, std::size_t, void* out) {
    if (object->dlpi_tls_data == nullptr || std::ranges::count(kBases, object->dlpi_addr) == 0)
      return 0;
    auto& self = *static_cast<ThreadLocals*>(out);
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_TLS) continue;
      const auto* initial = reinterpret_cast<const std::byte*>(object->dlpi_addr + segment.p_vaddr);
      self.parts_.push_back({{static_cast<std::byte*>(object->dlpi_tls_data), segment.p_memsz},
                             {initial, segment.p_filesz}});
      self.size_ += segment.p_memsz;
    }
    return 0;
  };
  dl_iterate_phdr(add_part, this);
}

ThreadLocals::Set* ThreadLocals::take() {
  if (idle_.empty()) {
    idle_.push_back(&sets_.emplace_back(size_));
    std::byte* next = idle_.back()->data();
    for (const Part& part : parts_) {
      std::ranges::copy(part.initial, next);
      next += part.live.size();
    }
  }
  Set* set = idle_.back();
  idle_.pop_back();
  swap_with(*set);
  return set;
}

void ThreadLocals::put_back(Set* set) {
  swap_with(*set);
  idle_.push_back(set);
}

void ThreadLocals::swap_with(Set& set) const {
  std::byte* next = set.data();
  for (const Part& part : parts_) next = std::swap_ranges(part.live.begin(), part.live.end(), next);
}

}  // namespace tarn::worker
