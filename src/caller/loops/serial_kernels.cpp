#include "caller/loops/serial_kernels.hpp"

#include <fmt/format.h>

#include <cstdlib>
#include <string_view>

namespace tarn::loops {

bool is_set(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr && *value != '\0' && std::string_view(value) != "0";
}

SerialKernels::SerialKernels() : has_all_(is_set("TARN_SERIAL")) {}

bool SerialKernels::has(const worker::CodeAddress& kernel) const {
  const std::lock_guard lock(mutex_);
  return has_all_ || reasons_.contains(kernel);
}

void SerialKernels::add(const worker::CodeAddress& kernel, std::string why) {
  const std::lock_guard lock(mutex_);
  reasons_.try_emplace(kernel, std::move(why));
}

void SerialKernels::add_all() {
  const std::lock_guard lock(mutex_);
  has_all_ = true;
}

void SerialKernels::announce(const Operation& operation) {
  const std::lock_guard lock(mutex_);
  const auto reason = reasons_.find(operation.job.kernel);
  if (reason != reasons_.end() && announced_.insert(operation.what).second)
    fmt::print(stderr, "tarn: {} runs serially, on one thread: {}\n", operation.what,
               reason->second);
}

}  // namespace tarn::loops
