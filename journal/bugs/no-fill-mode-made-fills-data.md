# Masked cells of a file in no-fill mode were imported as data

- **Found by:** an independent test of imports.
- **Showed:** `formats/no_fill_file_keeps_masked_cells_as_data`: a masked cell became -47.67 K.
- **Cause:** no-fill mode was taken to say that the default fill is data, as it was the only mark of Tarn's exports.
- **Fix:** no-fill mode says nothing. An export whose integers include the default fill gets an HDF5 comment, which no copy of attributes carries. Plain HDF5 files keep that number as data.
- **Tests:** the case, and `files.test_drawn_files`.
- **Cost:** a NetCDF export by 0.4.0 or earlier whose integers include the default fill now needs `--fill data`.
- **Tried:** on paper, to know older exports by their structure. A file of one masked variable that netCDF4 writes has the same.
