// Names a kernel so that another process of the same program can find it.
#pragma once

#include "base/status.hpp"
#include "tarn/detail/kernel.hpp"

namespace tarn::worker {

struct CodeAddress {
  std::uint64_t module = 0;  // Names the build of the executable or library that holds it.
  std::uint64_t offset = 0;
  TARN_FIELDS(module, offset)

  auto operator<=>(const CodeAddress&) const = default;
};

CodeAddress address_of(const detail::Kernel& kernel);

// Fails unless this process has loaded the very same library.
Result<const detail::Kernel*> kernel_at(const CodeAddress& address);

}  // namespace tarn::worker
