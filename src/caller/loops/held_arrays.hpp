// Arrays that a step holds whole in the program, where its loops change them. See caller/resident.
#pragma once

#include "base/layout/layout.hpp"
#include "caller/loops/operation.hpp"

namespace tarn::loops {

// The step buffers no write to an array that is held.
class HeldArrays {
 public:
  HeldArrays() = default;
  HeldArrays(const HeldArrays&) = delete;
  virtual ~HeldArrays() = default;

  virtual bool holds(detail::Slot slot) const = 0;
  virtual bool holds_id(ArrayId array) const = 0;
  // These are for an array that it holds. If one gives false, the array must be released first.
  virtual Result<bool> get(detail::Slot slot, const layout::Region& region,
                           std::span<std::byte> values) = 0;
  virtual Status put(detail::Slot slot, const layout::Region& region, Bytes values) = 0;
  virtual bool add(detail::Slot slot, const detail::Point4& index, detail::Bits term) = 0;
  virtual Status release(detail::Slot slot) = 0;

  // Gives the workers all changes. That comes before any other operation that might use them.
  virtual Status flush() = 0;
  // Does that unless the operation is known to touch none of its arrays, under any handle.
  virtual Status flush_before(const Operation& operation) = 0;
  // Of each operation that has run on the workers.
  virtual void note_run(const worker::Outcome& outcome) = 0;
  // With their changes.
  virtual void drop_all() = 0;
  // The blocks that it has made the step depend on.
  virtual const blocks::BlockSets& reads() const = 0;
};

}  // namespace tarn::loops
