# An import of all variables left some out unmentioned

- **Found by:** an independent test of imports.
- **Showed:** `formats/join_drops_variable_of_later_files`, `formats/join_loses_the_surface_pressure` and `formats/group_coordinate_hides_a_variable`.
- **Cause:** what would be kept was predicted from the first file, by last names.
- **Fix:** `variables.cpp` lists every file, and skips a variable only once a finished series has kept it, by its path, from every file. It also names the datasets that netcdf-c skips, and links to Zarr groups.
- **Tests:** the cases, and `files.test_all_variables`.
- **Cost:** the command opens every file once more. A coordinate that no variable uses becomes an array.
