// The state of NetCDF and HDF5 is their open files, which can't travel. So a body may use them
// only if it finds none open, and leaves none.
#pragma once

namespace tarn::globals::netcdf {

int count_open_files();

// In the caller: whether a body could be handed an identifier that means nothing in a worker.
bool has_mains_state();

}  // namespace tarn::globals::netcdf
