# An import of all variables passed over Zarr folders that lack metadata

- **Found by:** an independent test of the fixes of imports.
- **Showed:** `formats/zarr_variables_left_out_unmentioned`.
- **Cause:** whatever was no node was dropped from the listing.
- **Fix:** such a folder is searched, and named if it holds no array. A dangling link fails the import.
- **Tests:** the case.
- **Cost:** none.
