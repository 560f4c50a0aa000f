// A turn for a program that has lost a race for some arrays' lengths or attributes.
#pragma once

#include <chrono>
#include <vector>

#include "store/catalog/records.hpp"

namespace tarn::loops {
struct Program;
}

namespace tarn::library {

// Others' extensions and edits of the arrays wait for this to end, or for a few seconds. A fault
// may end it sooner, so its maker must still check what it relies on.
class Pause {
 public:
  explicit Pause(const std::vector<catalog::ArrayInfo>& arrays);
  Pause(const Pause&) = delete;
  ~Pause();

  // It lets its maker's own change through.
  std::uint64_t token() const { return token_; }
  bool has_lapsed() const;

 private:
  loops::Program& program_;
  const std::uint64_t token_;
  const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
};

}  // namespace tarn::library
