// Tells Tarn's own exports, which leave out no file, from other stores, which may.
#pragma once

#include <set>

#include "files/zarr/json.hpp"

namespace tarn::files::zarr {

// For the array in `folder`. `metadata` is its zarr.json or .zarray.
bool is_exported(const Store& store, const Path& folder, const Json& metadata,
                 const Json& attributes);

// The files of metadata that a store lists, or none unless it is an export.
std::set<Path> files_of_export(const Store& store, const Path& root, bool is_version_3);

}  // namespace tarn::files::zarr
