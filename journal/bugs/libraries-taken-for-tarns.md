# Libraries that Tarn took for its own

**Showed** as bodies that silently saw a library as it was before `main`, or called NetCDF from many threads
(`manual/netcdf_beside_files`, `manual/library_that_files_need`, `manual/library_named_after_tarn`).

**Cause.** Any library named `libtarn_*` counted as Tarn's, and so did all that it needed. Runtimes, BLAS and HDF5 were known by a prefix too.

**Fix.** Only what runs in a worker's runtime, and what that needs, is the worker's. A library is special only if it has both the name
and a symbol of the real one; any other travels. Without NetCDF's or HDF5's private symbol, a body that calls it is refused.

**Tests.** The cases, and `manual/library_named_like_a_runtime`. No test has a NetCDF without its private symbol.

**Cost.** None measured.
