// What every kind of loop does to run a body.
#pragma once

#include <string>
#include <vector>

#include "caller/loops/basis.hpp"
#include "caller/loops/open_step.hpp"
#include "caller/loops/operation.hpp"

namespace tarn::library {

worker::Job job_for(const detail::Kernel& kernel, std::vector<std::byte> packed);

// A reduction's partial results are merged into one.
loops::Operation loop_over(const catalog::LayoutSpec& layout, const detail::Kernel& kernel,
                           std::vector<std::byte> packed);

// Goes on from an operation's outcome, in the same step.
using Sequel = std::function<Status(loops::OpenStep&, const worker::Outcome&)>;

// From run(), for an operation that can't be serial: its body has reached a static's initialiser.
// It has written nothing. Rehearse a form of it that can, and try again.
struct NeedsRehearsal {};

// Runs a loop serially until its body has initialised a static, and takes the value. Returns false,
// with the loop saved, if it came to its end instead.
bool rehearse(const std::string& what, loops::Program& program, loops::Operation operation,
              const layout::Layout& iterations);

// Runs an operation, and returns its partial results. `iterations` is null for a single call.
std::vector<worker::Partial> run(const std::string& what, loops::Program& program,
                                 const loops::Reach& reach, loops::Operation operation,
                                 const layout::Layout* iterations, const Sequel& sequel = {});

}  // namespace tarn::library
