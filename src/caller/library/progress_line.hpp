// Shows how far a long loop has come, if standard error is a terminal.
#pragma once

#include <memory>
#include <string>

#include "caller/loops/program.hpp"

namespace tarn::library {

// The line appears after two seconds, and is erased on destruction. TARN_PROGRESS=0 turns it off.
class ProgressLine {
 public:
  ProgressLine(loops::Program& program, const std::string& loop);
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();

 private:
  class Display;
  std::shared_ptr<Display> display_;
};

}  // namespace tarn::library
