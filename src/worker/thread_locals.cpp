#include "worker/thread_locals.hpp"

#include <link.h>

#include <algorithm>

namespace tarn::worker {

ThreadLocals::ThreadLocals() {
  const auto find_in_executable = [](dl_phdr_info* object, std::size_t, void* out) {
    auto& self = *static_cast<ThreadLocals*>(out);
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_TLS || object->dlpi_tls_data == nullptr) continue;
      self.live_ = {static_cast<std::byte*>(object->dlpi_tls_data), segment.p_memsz};
      self.initial_ = {reinterpret_cast<const std::byte*>(object->dlpi_addr + segment.p_vaddr),
                       segment.p_filesz};
    }
    return 1;  // The executable comes first.
  };
  dl_iterate_phdr(find_in_executable, this);
}

ThreadLocals::Set* ThreadLocals::take() {
  if (idle_.empty()) {
    idle_.push_back(&sets_.emplace_back(live_.size()));
    std::ranges::copy(initial_, idle_.back()->begin());
  }
  Set* set = idle_.back();
  idle_.pop_back();
  std::ranges::swap_ranges(live_, *set);
  return set;
}

void ThreadLocals::put_back(Set* set) {
  std::ranges::swap_ranges(live_, *set);
  idle_.push_back(set);
}

}  // namespace tarn::worker
