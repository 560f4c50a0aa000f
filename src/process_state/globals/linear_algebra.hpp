// BLAS and LAPACK write buffers of their own in every call, so their variables can't be watched or
// sent. What decides their results is known instead: the build, the kernels that it has picked for
// the processor, and how many threads share a sum.
#pragma once

#include <cstdint>

#include "base/wire.hpp"

namespace tarn::globals {

struct LinearAlgebra {
  std::uint64_t version = 0;  // Of the builds and the kernels.
  std::uint32_t threads = 1;
  TARN_FIELDS(version, threads)

  // After the static initialisers.
  static LinearAlgebra of_this_process();

  // In a worker, while no body runs: takes on these threads, or else disables the libraries.
  void adopt() const;
};

}  // namespace tarn::globals
