# Files of different places were joined, if they gave their places in other ways than coordinates

- **Found by:** an independent test of imports.
- **Showed:** `formats/gathered_grids_join_unseen` and `formats/gdal_stores_of_two_zones_join`.
- **Cause:** `compress` was not followed, and `_CRS` was dropped before the comparison.
- **Fix:** both are kept and compared, as are `crs`, GeoZarr's attributes and WRF's.
- **Tests:** the cases, and `files.test_unlike_files`.
- **Cost:** two spellings of one `crs` don't join.
