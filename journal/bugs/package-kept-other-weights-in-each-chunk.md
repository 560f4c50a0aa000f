# An installed package kept other weights in each chunk

- **Found by:** an independent test of tasks' random numbers.
- **Showed:** a package kept its first draw from a generator that the program gave all chunks. 12 days had 12 different weights, where one process has one.
- **Cause:** bundles that share a generator each get a stream, which is right only if they keep no draw. That was checked by pickling their functions, and an installed package is pickled by its name.
- **First fix:** such a bundle also walked all that installed packages' globals reach, before and after its tasks. That saw no draw that was kept in the memory of C,
  or in an xarray object of the program's. Both gave 12 weights.
- **Fix:** no generator gets a stream. If two bundles draw the same numbers from one, the computation fails, and says to call `default_rng()` in the task. The walk, the
  pickling and the second run are gone. Draws that follow one another from bundle to bundle still count, and now move the program's generator to their end.
- **Cost:** a program whose chunks only draw noise from one generator is refused too. Nothing tells it from one that keeps a draw. Under Dask's threads its numbers
  follow the order of the tasks, and under Dask distributed they repeat.
- **Tests:** `xarray/package_keeps_other_weights_in_each_chunk`, `xarray/compiled_code_keeps_other_weights_in_each_chunk`,
  `xarray/labelled_array_keeps_other_weights_in_each_chunk`, `python.test_tasks_chance`.
