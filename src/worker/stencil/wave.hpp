// Makes all of a pass's sweeps over one tile, while its values stay in a core's cache.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "worker/math_error.hpp"
#include "worker/stencil/plan.hpp"

namespace tarn::stencil_form {

// Part of one block, or all of it.
struct Held {
  std::byte* values = nullptr;
  Point4 first{};    // The index of its first element.
  Point4 extents{};  // Of the box that is stored, padding included.
};

// An array's blocks, as far as the tile needs them.
struct Blocks {
  const layout::Layout* layout = nullptr;
  ElementType type{};
  std::size_t element_size = 0;
  std::function<const Held&(BlockNumber)> find;
};

// Gives space for the rings, aligned to a cache line, which lasts until the tile is swept.
using Allocate = std::function<std::byte*(std::size_t bytes)>;

// Returns the tile's last error, or nothing if the body reached beyond the radius. It keeps
// detail::context.index near the element being computed. `inputs` and `outputs` are in the order
// of the pass's arrays.
std::optional<worker::MathError> sweep_tile(const Tile& tile, const Pass& pass,
                                            const detail::Kernel& kernel, const void* state,
                                            std::span<const Blocks> inputs,
                                            std::span<const Blocks> outputs,
                                            const Allocate& allocate);

}  // namespace tarn::stencil_form
