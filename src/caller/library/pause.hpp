// A turn for a program that has lost a race for some arrays' lengths or attributes.
#pragma once

#include <chrono>
#include <memory>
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
  explicit Pause(const std::vector<catalog::ArrayInfo>& arrays) : Pause(arrays, false) {}
  Pause(const Pause&) = delete;
  ~Pause();

  // It lets its maker's own change through.
  std::uint64_t token() const { return token_; }
  bool has_lapsed() const;

 protected:
  Pause(const std::vector<catalog::ArrayInfo>& arrays, bool is_kept);

 private:
  loops::Program& program_;
  std::shared_ptr<const void> alive_ = std::make_shared<char>();
  const std::uint64_t token_;
  const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
};

// A pause of one who would rewrite an array's coordinates, which may take any time. It is kept for
// as long as this lives and the program runs.
class LongPause : public Pause {
 public:
  // Waits for those who asked before.
  explicit LongPause(const catalog::ArrayInfo& array);

  // If so, one who would change the array's length or coordinates must wait for a turn.
  static bool is_taken(const catalog::ArrayInfo& array);
};

}  // namespace tarn::library
