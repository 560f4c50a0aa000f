// A stencil over the program's copies. It needs no version of the body but the workers' own.
#pragma once

#include "caller/resident/attempt.hpp"
#include "tarn/stencil.hpp"

namespace tarn::resident {

class FlatSweeps : public Attempt {
 public:
  // The stencil is valid, and makes at least one sweep.
  FlatSweeps(const detail::Kernel& kernel, const void* state, const detail::AnyStencil& stencil,
             const Point4& extents);

  void run(const Copies& copies, Hands& hands, bool in_parallel) override;
  void apply(const Copies& copies, Hands& hands) override;

 private:
  struct Field {
    std::size_t element_size = 0;
    std::byte* from = nullptr;
    std::byte* to = nullptr;  // If it is swept.
  };

  Exit sweep(const detail::Lattice& box) const;
  Exit sweep_end(const detail::Lattice& box) const;
  Exit call(const detail::Lattice& box, std::span<const detail::SweptRows> inputs) const;
  void keep(const detail::Lattice& box) const;
  detail::SweptRows rows_at(std::byte* values, const Point4& corner) const;
  Index source_of(int axis, Index index) const;

  const detail::Kernel& kernel_;
  const void* const state_;
  const detail::AnyStencil& stencil_;
  const Point4 extents_;
  std::array<std::vector<Index>, kMaxRank - 1> places_;  // By index, from -kLargestRadius.
  std::vector<Field> fields_;
  std::vector<Pages>
      spares_;  // Sweeps go to the drafts and to these in turn, ending in the drafts.
};

}  // namespace tarn::resident
