# Hidden generators gave every task the same numbers

- **Found by** an independent test of Dask's tasks.
- **Showed:** four tasks drew one number from a generator in an installed package's dictionary, and from one that four other tasks had passed on.
- **Cause:** only a module's own globals were searched, and each result's generator counted as new.
- **Fix:** the search goes through containers, objects, classes and closures. A generator that is passed on keeps its first place, and two draws from one state of it make the graph run again with streams.
- **Tests:** `xarray/hidden_generator_gives_the_same_noise`, and two in `test_tasks_chance.py`.
- **Cost:** the search took 0.4 s in 368 modules, and is repeated when there are new ones.
- **Tried:** looking for new generators with `gc.get_objects()`. An independent test found that its references broke the tuples that other threads were building.
- **Later:** [generators that a package makes at its first use](lasting-generators-repeated-their-numbers.md).
