// Runs a step's loops in the program, where that is allowed and pays.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "caller/loops/program.hpp"
#include "tarn/stencil.hpp"

namespace tarn::library {

struct LoopCall {
  const std::string& what;
  const detail::Kernel& kernel;
  detail::Point4 extents;  // They are valid, and none is 0.
  const std::vector<std::byte>& packed;
  const detail::AnyStencil* stencil = nullptr;
};

// Gives a reduction's partial result if the loop has run here. Otherwise it has called `launch`.
std::optional<std::vector<std::byte>> run_here_or(loops::Program& program, const LoopCall& loop,
                                                  absl::FunctionRef<void()> launch);

}  // namespace tarn::library
