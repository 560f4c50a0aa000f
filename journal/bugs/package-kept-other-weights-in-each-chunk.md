# An installed package kept other weights in each chunk

- **Found by:** an independent test of tasks' random numbers.
- **Showed:** a package kept its first draw from a generator that the program gave all chunks. 12 days had 12 different weights, where one process has one.
- **Cause:** bundles that share a generator each get a stream, which is right only if they keep no draw. That was checked by pickling their functions, and an installed package is pickled by its name.
- **Fix:** such a bundle also walks all that installed packages' globals reach, before and after its tasks and around each import, and fails if an object or an array's bytes differ.
- **Not chosen:** refusing every shared generator, or every one that meets a package. Both would stop programs that only draw noise.
- **Tests:** `xarray/package_keeps_other_weights_in_each_chunk`, `python.test_tasks_chance`.
- **Cost:** two walks for each bundle with a stream. A package that fills a harmless cache in such a bundle is refused too.
- **Left:** the walk doesn't see a draw that is kept in the memory of C or Fortran. That is open: `xarray/compiled_code_keeps_other_weights_in_each_chunk`. No check can see it, so the cure is to give no shared generator a stream.
