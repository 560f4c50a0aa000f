# `dask.array.store` wrote to a copy of its target

- **Found by:** an independent test of Dask's tasks.
- **Showed:** with Dask 2026.8 and `scheduler=tarn.scheduler`, a store of one chunk succeeded and left its target as it was.
- **Cause:** a store was known by how its tasks' names began, and fusion had renamed them. So it ran on a node.
- **Fix:** a graph also runs in the program if Dask's function for stores turns up while it is pickled, even in a `tarn.save`.
- **Test:** `test_a_store_reaches_the_programs_own_target`, under `./run test-newest`, and `test_a_store_within_a_save_reaches_its_target`.
- **Cost:** none was measured.
