# A valid HDF5 file crashed the import

- **Found by:** an independent test of imports.
- **Showed:** `formats/empty_scale_crashes_import`.
- **Cause:** netcdf-c crashes on a dimension scale that has no shape.
- **Fix:** such a file is refused before netcdf-c sees it. Any other crash during a read ends the command, or the C++ program, with an error that names the file.
- **Tests:** the case, and `formats/readers_crash_names_the_file`.
- **Cost:** each opening of a NetCDF-4 file visits its datasets once more.
- **Not done:** to throw, and let the program go on. The library may have damaged the heap, and so the program's own values.
