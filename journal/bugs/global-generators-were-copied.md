# Every chunk drew the same random numbers

- **Found by:** an independent test of Dask's tasks.
- **Showed:** after `from numpy.random import normal`, or with `scipy.stats`, all members of an ensemble were equal.
- **Cause:** those names are bound to the global generator, which was pickled by value with the function.
- **Fix:** the two global generators travel by reference, so a task uses its own.
- **Test:** `xarray/scripts_generator_gives_every_chunk_the_same_noise`.
- **Cost:** none.
