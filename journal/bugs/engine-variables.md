# The engine's variables had another type, and lost their keys when decoded

- **Showed:** `python/engine_variable_has_another_type`, and with xarray 2026.9 `python/decoded_chunks_share_keys`.
- **Found by:** a tester (model) of the fix for Dask's keys.
- **Cause:** only a subclass of `Variable` made the keys differ. `assert_equal` compares types, and `decode_cf` drops the subclass.
- **Fix:** the subclass lasts only until `open_dataset` has chunked the dataset, and calls its `set_close`. Later chunking goes by the data's pickle, which now
  differs for each opening.
- **Tests:** both cases and `python/chunked_opens_share_keys`, with xarray 2023.1 and 2026.9.
- **Also:** closing a dataset from `open_mfdataset` raised, for want of a function to call (`files/datasets_cannot_be_closed`).
- **Cost:** none. **Tried:** nothing else.
