// The state of NetCDF and HDF5 is their open files, which can't travel. So a body may use them
// only if it finds none open, and leaves none.
#pragma once

namespace tarn::globals::netcdf {

int count_open_files();

// False for a build that lacks the private symbols which show it. No body may then use them.
bool can_tell_state();

// In the caller: whether a body could be handed an identifier that means nothing in a worker.
bool has_mains_state();

// NetCDF tells HDF5 not to print the errors that it expects, but only on the thread that starts it.
void prepare_thread();

}  // namespace tarn::globals::netcdf
