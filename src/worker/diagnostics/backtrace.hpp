// Where a body crashed: addresses in its worker, which its caller turns into lines of source.
#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace tarn::diagnostics {

class Backtrace {
 public:
  // The calling thread's innermost frames. A signal handler may call it.
  void record();

  // To follow the cause of a failure: a line for each frame in the program's own modules.
  std::string text() const;

 private:
  std::array<std::uintptr_t, 32> addresses_{};
  std::size_t count_ = 0;
};

// In the caller: takes such lines off `cause`, and returns them with the names of their functions
// and files, as far as addr2line finds those.
std::string take_backtrace(std::string& cause);

}  // namespace tarn::diagnostics
