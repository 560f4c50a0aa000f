// Reads arrays as they were at one instant, for however long that takes.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "caller/library/records.hpp"

namespace tarn::library {

// Unlike a step's snapshot, this one stays put when the program opens or extends arrays, and its
// arrays have the lengths of their records whatever handles the program has. Inside a step it is
// that step's snapshot, and the program must know no shorter length. Only the thread that made it
// may use it.
class Instant {
 public:
  explicit Instant(const std::vector<Record>& records);
  Instant(const Instant&) = delete;
  ~Instant();

  // In the order of the records. They serve only to describe the arrays, and for get().
  const std::vector<detail::AnyArray>& handles() const { return handles_; }
  // A step's snapshot may move on, so what was true of it must be checked again after reading.
  bool may_move() const { return !own_; }
  // The box lies within the array, and `values` has its size.
  void get(detail::Slot slot, const Box<kMaxRank>& box, std::span<std::byte> values);

 private:
  struct Own;

  std::vector<detail::AnyArray> handles_;
  std::unique_ptr<Own> own_;  // Null inside a step.
};

}  // namespace tarn::library
