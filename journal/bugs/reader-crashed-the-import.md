# A valid HDF5 file crashed the import

- **Found by:** an independent test of imports.
- **Showed:** `formats/empty_scale_crashes_import`.
- **Cause:** netcdf-c crashes on a dimension scale that has no shape.
- **Fix:** such a file is refused before netcdf-c sees it. In `tarn import`, any other crash during a read is an error that names the file.
- **Tests:** the case, and `formats/readers_crash_names_the_file`.
- **Cost:** each opening of a NetCDF-4 file visits its datasets once more. In a C++ program's own import, another crash of those libraries still ends the program.
