# A generator that a package made at its first use gave every task the same numbers

- **Found by** an independent test of Dask's tasks.
- **Showed:** four tasks drew one number from `default_rng(1)` behind `functools.cache`. So they did from one that a global got at its first use, and from that of a module which only the tasks imported.
- **Cause:** each bundle runs in a fresh fork, and made the generator anew. The program had none to send.
- **Fix:** a fork reports the place and seed of each generator that it leaves in a module or function. If another bundle, an earlier computation or the program has one there too, the graph runs again, and those bundles rehearse: they run once without output, give the generator a stream, and run again.
- **Also found,** by an independent test of the manual: an unseeded generator at the top of such a module. Imports always get the same seed, so its streams now come from the computation's.
- **Tests:** `xarray/cached_generator_gives_the_same_noise`, `module_imported_in_a_task_repeats_its_noise`, and four in `test_tasks_chance.py`.
- **Cost:** such bundles run three or four times. That includes code which seeds a global generator alike at each call, whose numbers stay as they were. Every fork looks once through the objects that it has made.
- **Lost on paper:** to know a generator by its seed alone, which would change the numbers of ensemble members that share a seed on purpose. To run such graphs in the program is exact, but leaves a whole cluster's work to one core.
- **Left:** a generator that is reachable only through a key that is no string, number or tuple of those, such as a cached method's `self`.
