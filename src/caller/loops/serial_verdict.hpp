// Whether what a serial loop has done on workers is what it would have done in the program.
#pragma once

#include "caller/loops/serial_kernels.hpp"

namespace tarn::loops {

enum class SerialVerdict : std::uint8_t {
  kStands,  // Be it a success or a failure.
  kOpen,    // It met a fault, or lacked something that can be sent.
  kNeedsNextWay
};

// On the thread that has called the loop.
SerialVerdict judge_serial_run(const worker::Outcome& outcome, SerialWay way);

}  // namespace tarn::loops
