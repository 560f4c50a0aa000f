# An array could not be exported beside its anomalies

- **Showed:** with times in `days since 1850-1-1` or with no calendar, the export said that the two had different coordinates. Also, `tarn.save` lost the `grid_mapping` of a `DataArray` that was opened with `decode_coords="all"`.
- **Found by:** a tester (model) of the clients.
- **Cause:** xarray respells units when it saves, and the export compared their text. That option moves the attribute to the encoding.
- **Fix:** times are shared if their numbers mean the same instants. The attribute is taken from the encoding.
- **Tests:** `python/export_beside_its_anomalies`, `test_an_export_shares_only_the_same_times` in `tests/files/test_joining.py`, and `test_a_grid_mapping_is_saved_from_the_encoding` in `tests/python/test_wrapped_xarray.py`.
- **Cost:** none.
- **Tried:** nothing else.
