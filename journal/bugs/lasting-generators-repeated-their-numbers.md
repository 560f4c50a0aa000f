# A generator that a package made by itself gave every task the same numbers

- **Found by** independent tests of Dask's tasks and of the manual.
- **Showed:** four tasks drew one number from `default_rng(1)` behind `functools.cache`. So they did from the generator of a module that only the tasks imported, seeded or not.
- **Cause:** each bundle runs in a fresh fork, and made the generator anew. The program had none to send.
- **Fix:** a fork reports the place and seed of each generator that it leaves in a module. If two bundles name the same, the graph runs again. They first import the module or call the cached function, and give the generator a stream. One that then draws nothing from it runs again with the generator as it was.
- **Tests:** `xarray/cached_generator_gives_the_same_noise`, `module_imported_in_a_task_repeats_its_noise`, and three in `test_tasks_chance.py`.
- **Cost:** such a graph starts three or four times, and one of several bundles whose tasks leave any seeded generator in a module starts twice. Every fork looks once through the objects that it has made.
- **Tried:** a rehearsal, in which a bundle ran once to make the generator, gave it a stream, and ran again. That also covered a global that gets its generator at first use, and later computations. An independent test found that it changed all other globals twice, reseeded generators that tasks only copy, and broke `random.seed` (`xarray/rehearsal_steps_a_model_twice`, `undrawn_generator_is_reseeded` and `seed_no_longer_repeats_a_cached_generator`).
- **Left:** such a global (`xarray/lazy_global_generator_gives_the_same_noise`), and a cache whose key is no string, number or tuple of those. So are a bare `SeedSequence` or bit generator, and one in a `threading.local` (`xarray/cached_seed_sequence_repeats_its_noise`). Computations that each have a single bundle also still repeat each other's numbers.
- **Later:** the streams also gave a model other weights in each chunk (`xarray/fixed_weights_differ_between_chunks`). They are gone, and [all these generators are refused](../refusing-what-a-task-cannot-match.md).
