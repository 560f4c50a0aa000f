// Tells apart machines on which a program's calls to libm give different bits. Those depend on
// glibc's version, on the variants that it picks for the processor, and on any library that
// replaces its functions.
#pragma once

#include <cstdint>

namespace tarn::worker {

// 0 if the executable and its libraries use only functions whose results are defined exactly, such
// as sqrt and floor.
std::uint64_t mathematics_fingerprint();

}  // namespace tarn::worker
