# A program's own generator gave every chunk the same numbers

- **Found by:** an independent test of Dask's tasks.
- **Showed:** with `rng = default_rng()` at the top of a script or module, all members of an ensemble were equal, and so was the next ensemble.
- **Cause:** each bundle drew from its own copy, and the original never moved on.
- **Fix:** bundles report the generators that they have drawn from. If only one has, the original takes its state. Otherwise the graph runs again, and each bundle's copy is seeded from one draw of the original.
- **Options that lost:** to seed every copy anew needs no second run, but changes right answers, as where each chunk takes its own from a list of seeded generators. A refusal would stop programs that work with Dask's threads.
- **Test:** `tests/python/test_tasks_chance.py`.
- **Cost:** a graph whose bundles share a generator runs twice. One that only holds a generator reads a small value for each bundle.
- **What stays:** these are still copied like other values: a generator that a task returns, a bare `BitGenerator` or `SeedSequence`, and one that an installed package keeps anywhere but in a global of a module that the program has imported. The first two are in `xarray/shared_seed_sequence_gives_the_same_noise`.
