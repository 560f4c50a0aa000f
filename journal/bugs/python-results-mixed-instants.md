# One result in Python mixed two instants

- **Showed:** beside a writer, anomalies that were always 0 were not, a minimum exceeded its maximum, and a selection by `argmax` missed the maximum.
- **Found by:** independent tests of xarray and of the manual's caveats, and an independent reading of the code.
- **Cause:** operands with and without chunks, each chunk under a local scheduler, each variable of the file engine, and a selection's places all had snapshots of their own.
- **Fix:** each call is [a transaction](../python-transactions.md), and a selection keeps the claims of its places.
- **Tests:** in `xarray/`, `*_mixes_*`, `noleap_dates_mix_two_states`, `selection_by_argmax_is_of_no_instant` and `engine_loads_a_dataset_of_no_instant`, and `tests/python/test_transactions.py`.
- **Cost:** a round or two for each computation. A local scheduler's threads read their chunks in turn. A selection raises `Conflict` once its source has changed, even by the same program.
