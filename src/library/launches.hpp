// What every kind of loop does to run a body.
#pragma once

#include <string>
#include <vector>

#include "loops/basis.hpp"
#include "loops/operation.hpp"

namespace tarn::library {

worker::Job job_for(const detail::Kernel& kernel, std::vector<std::byte> packed);

// Runs an operation, and returns its partial results. `iterations` is null for a single call.
std::vector<worker::Partial> run(const std::string& what, loops::Program& program,
                                 const loops::Reach& reach, const loops::Operation& operation,
                                 const layout::Layout* iterations);

}  // namespace tarn::library
