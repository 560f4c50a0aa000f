// One call of tarn::lanes, made where it stands.
#pragma once

#include <vector>

#include "tarn/detail/vectors.hpp"
#include "tarn/lanes.hpp"

namespace tarn::worker {

class LoneLane {
 public:
  // As detail::lane_space() and detail::run_in_lane().
  std::byte* space(const detail::LaneKernel& kernel) {
    kernel_ = &kernel;
    bytes_.resize(kernel.argument_size + kernel.result_size);
    return bytes_.data();
  }
  const std::byte* run() {
    std::byte* result = bytes_.data() + kernel_->argument_size;
    kernel_->run[detail::vector_level()]({bytes_.data(), result, 1});
    return result;
  }

 private:
  const detail::LaneKernel* kernel_ = nullptr;
  std::vector<std::byte> bytes_;  // Its arguments, and then its result.
};

}  // namespace tarn::worker
