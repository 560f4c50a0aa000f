#include "files/tiles.hpp"

namespace tarn::files {
namespace {

constexpr Index kMiB = Index{1} << 20;
constexpr Index kUsualTileBytes = 16 * kMiB;  // Enough to make the cost of a commit small.
constexpr Index kLargeTileBytes = 64 * kMiB;
constexpr Index kLargestTileBytes = 256 * kMiB;  // Only for chunks so large.
constexpr Index kBytesAtOnce = 128 * kMiB;
constexpr Index kMostAtOnce = 8;

Index round_up(Index value, Index unit) { return (value + unit - 1) / unit * unit; }

// The axis along which halving the tile makes the fewest chunks be read again.
std::size_t axis_to_halve(const Shape& tile, const Shape& chunk) {
  std::size_t best = 0;
  const auto merit = [&](std::size_t axis) {
    return tile[axis] == 1 ? 0 : static_cast<double>(tile[axis]) / static_cast<double>(chunk[axis]);
  };
  for (std::size_t axis = 1; axis < tile.size(); ++axis)
    if (merit(axis) > merit(best)) best = axis;
  return best;
}

}  // namespace

Tiling plan_tiles(const Shape& extents, const Shape& block, const Shape& file_chunk,
                  std::size_t element_size) {
  if (dynamic::count_of(extents) == 0) return {};
  const auto bytes_of = [&](const Shape& shape) {
    return dynamic::count_of(shape) * static_cast<Index>(element_size);
  };
  Shape chunk = file_chunk;
  Shape tile = extents;
  for (std::size_t axis = 0; axis < tile.size(); ++axis) {
    chunk[axis] = std::clamp<Index>(chunk[axis], 1, extents[axis]);
    tile[axis] = std::min(round_up(chunk[axis], block[axis]), extents[axis]);
  }
  const Index limit = std::clamp(bytes_of(chunk), kLargeTileBytes, kLargestTileBytes);
  while (bytes_of(tile) > limit) {
    const std::size_t axis = axis_to_halve(tile, chunk);
    const Index half = (tile[axis] + 1) / 2;
    tile[axis] = half > block[axis] ? half / block[axis] * block[axis] : half;
  }
  for (auto axis = std::ssize(tile) - 1; axis >= 0; --axis) {
    const Index factor = std::max<Index>(kUsualTileBytes / bytes_of(tile), 1);
    tile[axis] = std::min(tile[axis] * factor, extents[axis]);
  }

  Tiling tiling{.at_once = static_cast<std::size_t>(
                    std::clamp<Index>(kBytesAtOnce / bytes_of(tile), 1, kMostAtOnce))};
  const Region all = dynamic::whole(extents);
  dynamic::for_each_cell(all, tile, [&](const Shape& /*position*/, const Region& cell) {
    tiling.tiles.push_back(dynamic::intersection(cell, all));
  });
  return tiling;
}

Tiling plan_export(const Shape& extents, const Shape& block, const Shape& chunk,
                   std::size_t element_size) {
  // With each chunk taken for one element, no tile can cut one.
  const auto in_chunks = [&](Shape shape) {
    for (std::size_t axis = 0; axis < shape.size(); ++axis)
      shape[axis] = round_up(shape[axis], chunk[axis]) / chunk[axis];
    return shape;
  };
  Tiling tiling = plan_tiles(in_chunks(extents), in_chunks(block), Shape(chunk.size(), 1),
                             dynamic::count_of(chunk) * element_size);
  for (Region& tile : tiling.tiles) {
    for (std::size_t axis = 0; axis < chunk.size(); ++axis) {
      tile.first[axis] *= chunk[axis];
      tile.extents[axis] *= chunk[axis];
    }
    tile = dynamic::intersection(tile, dynamic::whole(extents));
  }
  return tiling;
}

}  // namespace tarn::files
