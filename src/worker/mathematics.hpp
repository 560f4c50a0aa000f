// Tells apart machines whose libm gives different bits. glibc picks exp, log, sin and others by
// processor.
#pragma once

#include <cstdint>

namespace tarn::worker {

// A hash of many of libm's results here, or 0 if the executable does not use libm.
std::uint64_t mathematics_fingerprint();

}  // namespace tarn::worker
