#include "worker/workspace/spill_encoder.hpp"

#include <algorithm>

#include "base/buffer_pool.hpp"
#include "base/os/cpu_time.hpp"

namespace tarn::workspace {
namespace {

constexpr unsigned kMostLosses = 5;  // One block in 32 is then tried.

}  // namespace

// Decoding costs about what encoding does, so what pays for the write pays for each read too.
Buffer SpillEncoder::encode(const codec::BlockShape& shape, Bytes values, double disk_ns_per_byte) {
  if (values.size() <= kPageBytes) return {};
  if (std::exchange(last_shape_, shape) != shape) to_pass_ = losses_ = 0;
  if (to_pass_ > 0 && disk_ns_per_byte != 0) {
    --to_pass_;
    return {};
  }
  const double began = os::thread_cpu_ns();
  Buffer encoded = encoder_.encode(shape, values);
  const double cost_ns = (os::thread_cpu_ns() - began) / cores_;
  const std::size_t saved = values.size() - std::min(values.size(), encoded.size());
  const bool pays =
      disk_ns_per_byte == 0 || static_cast<double>(saved) * disk_ns_per_byte > cost_ns;
  losses_ = pays ? 0 : std::min(losses_ + 1, kMostLosses);
  to_pass_ = (1U << losses_) - 1;
  return saved > 0 ? std::move(encoded) : Buffer();
}

}  // namespace tarn::workspace
