// Follows an HDF5 virtual dataset to its sources. HDF5 itself gives fill values for any source that
// it can't open, with no error.
#pragma once

#include <functional>

#include "files/netcdf/file.hpp"

namespace tarn::files::netcdf {

// Some cells of a dataset, and the places in memory that they go to.
struct Cells {
  hid_t dataset;
  hid_t in_file;
  hid_t in_memory;
};

// Calls `visit` for each part of the cells that some dataset stores itself. Throws if a source of
// theirs is absent or too short. Each source's file is noted in `stamps`, unless that is null. The
// caller holds a Lock.
void for_each_stored_part(const Cells& cells, Stamps* stamps,
                          const std::function<void(const Cells&)>& visit);

}  // namespace tarn::files::netcdf
