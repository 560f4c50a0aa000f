# A link to its own group hung the import of an HDF5 file

- **Found by:** an independent test of the fixes of imports.
- **Showed:** the import never ended.
- **Cause:** netcdf-c follows every link to a group, and doesn't notice a circle.
- **Fix:** Tarn walks the links first, and refuses a file in which a soft, hard or external one leads to a group above it.
- **Tests:** `test_a_link_to_a_group`.
- **Cost:** none: the walk replaces one that didn't follow links.
