// The part of an export to Zarr that the nodes can do.
#pragma once

#include "files/nodes/nodes.hpp"

namespace tarn::files {

// Writes the chunks of a store's main variables, which are these arrays. The caller makes each
// file, so that it is its user's, and opens it to all accounts while a node fills it. So the
// store's path must be secret. False if the nodes were given up, and then they may still write to
// the store.
bool export_chunks(Nodes& nodes, const std::vector<library::Record>& records,
                   const Contents& contents, const Path& store, const ExportOptions& options);

}  // namespace tarn::files
