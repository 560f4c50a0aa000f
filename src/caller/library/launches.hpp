// What every kind of loop does to run a body.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "caller/library/loop_try.hpp"
#include "caller/library/progress_line.hpp"
#include "caller/library/runtime.hpp"
#include "caller/loops/basis.hpp"

namespace tarn::library {

worker::Job job_for(const detail::Kernel& kernel, std::vector<std::byte> packed,
                    ambient::Settings settings = capture_settings());

// A reduction's partial results are merged into one.
loops::Operation loop_over(const catalog::LayoutSpec& layout, const detail::Kernel& kernel,
                           std::vector<std::byte> packed);

// While it lives, the program's status and its terminal show that it runs this loop.
class ShownLoop {
 public:
  ShownLoop(loops::Program& program, const std::string& what);
  ~ShownLoop();

 private:
  loops::Program& program_;
  const ProgressLine progress_;
};

// Saves all that `work` runs, or else none of it. It is called again for each new try. Returns the
// partial results.
std::vector<worker::Partial> run_as_one(const std::string& what, loops::Program& program,
                                        const loops::Reach& reach,
                                        absl::FunctionRef<Status(LoopTry&)> work);

std::vector<worker::Partial> run(const std::string& what, loops::Program& program,
                                 const loops::Reach& reach, const Task& task);

}  // namespace tarn::library
