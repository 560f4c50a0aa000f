# A program's own generator gave every chunk the same numbers

- **Found by:** an independent test of Dask's tasks.
- **Showed:** with `rng = default_rng()` at the top of a script or module, all members of an ensemble were equal, and so was the next ensemble.
- **Cause:** each bundle drew from its own copy, and the original never moved on.
- **Fix:** bundles report the generators that they have drawn from. If only one has, the original takes its state. Otherwise the graph runs again, and each bundle's copy is seeded from one draw of the original. A second test found that a `SeedSequence`, a `BitGenerator` and a generator in a task's result need the same.
- **Options that lost:** to seed every copy anew needs no second run, but changes right answers, as where each chunk takes its own from a list of seeded generators. A refusal would stop programs that work with Dask's threads.
- **Test:** `tests/python/test_tasks_chance.py` and `xarray/other_generators_give_every_chunk_the_same_noise`.
- **Cost:** a graph whose bundles share a generator runs twice, or up to three times if a task made it. One that only holds a generator forks and reads a small value for each bundle.
- **What stays:** a generator is still copied like other values if an installed package keeps it anywhere but in a global of a module that the program has imported, or if several tasks pass it on in their results before any draws from it. (`xarray/hidden_generator_gives_the_same_noise`)
