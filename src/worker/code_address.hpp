// Names a kernel so that another process of the same program can find it.
#pragma once

#include <string>

#include "base/status.hpp"
#include "tarn/detail/kernel.hpp"

namespace tarn::worker {

struct CodeAddress {
  std::string build_id;  // Of the shared library that holds it. Empty for the executable.
  std::uint64_t offset = 0;
  TARN_FIELDS(build_id, offset)
};

CodeAddress address_of(const detail::Kernel& kernel);

// Fails unless this process has loaded the very same library.
Result<const detail::Kernel*> kernel_at(const CodeAddress& address);

}  // namespace tarn::worker
