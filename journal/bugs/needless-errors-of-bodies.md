# Errors that were needless, or hid their cause

**Showed** as a refused `static const std::filesystem::path`, HDF5's errors from NetCDF-4 calls that succeeded, a crash with
`-static-libstdc++`, a false reason with `-fprofile-generate`, and `std::out_of_range` from `Domain::extent`.

**Found by** testers (model) of the manual and of libraries.

**Cause.** A path's blocks are allocated by the C++ library's own code, whose blocks stay in the worker. NetCDF silences HDF5 only on
the thread that starts it. The two options were not recognised.

**Fix.** Blocks that a body gets through `std::filesystem` are the body's. A serial launch silences HDF5 on its thread. The faults of
such builds name the option, and `extent` throws `tarn::Error`.

**Tests.** `bodies/static_path`, `bodies/netcdf4_prints_nothing`, `manual/static_runtime_is_not_named`,
`manual/profiled_program_is_not_named` and `manual/extent_throws_another_error`.

**Cost.** In a serial loop, each allocation within the C++ library walks the stack, as it does [in `main`](strings-read-by-main.md).

**Tried.** `tarn c++` does not refuse the two options, since some programs work with them, and all profiled ones do under `TARN_DEBUG`.
`-static-libstdc++` has since been [made harmless](tarns-threads-wrote-programs-variables.md).
