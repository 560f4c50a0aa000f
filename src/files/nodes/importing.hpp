// The parts of an import that the nodes can do.
#pragma once

#include "files/nodes/nodes.hpp"
#include "files/unstacked_array.hpp"

namespace tarn::files {

// Calls `take` for each file in order. A description has about `bytes_each`.
void open_each(Nodes& nodes, std::span<const Path> paths, const std::string& variable,
               const Readings& readings, std::size_t bytes_each, Warnings& warnings,
               const std::function<void(Source, Described)>& take);

// Imports a batch of tiles, and gives those that are left to the caller.
std::vector<Region> import_tiles(Nodes& nodes, const Series& series, const Field& target,
                                 const UnstackedArray& array, std::span<const Region> tiles);

}  // namespace tarn::files
