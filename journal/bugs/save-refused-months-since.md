# `tarn.save` refused times in `months since`

- **Showed:** after all the work, it failed with xarray's advice to pass `decode_times=False`, with which the array had been opened.
- **Found by:** a tester (model) of the clients.
- **Cause:** it opens its result, and always decoded the times.
- **Fix:** times that xarray can't decode stay numbers.
- **Tests:** `python/save_decodes_times`.
- **Cost:** none.
- **Tried:** on paper, never to decode times that were given as numbers. Programs for 0.2.0 may count on getting dates, as from `tarn.open_dataarray`.
