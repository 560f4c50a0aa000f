// Moves lines of values into the columns of a tile, and back.
#pragma once

#include "base/codec/elements.hpp"

namespace tarn::codec {

inline constexpr std::size_t kTileLines = 32;

// tile[i * starts.size() + line] is values[starts[line] + i], for i below `length`.
void gather_tile(const Word* values, std::span<const std::uint32_t> starts, std::size_t length,
                 Word* tile);
void scatter_tile(const Word* tile, std::span<const std::uint32_t> starts, std::size_t length,
                  Word* values);

}  // namespace tarn::codec
