# A connected Dask graph starts again at each fault (open)

- **Found by** an independent test of Dask's tasks under faults.
- **Shows:** a chain of twenty tasks that takes 5 s doesn't end while its interpreters are killed every 3 s. No answer is wrong.
- **Cause:** a chain is one bundle, whose values stay in its fork. A killed interpreter also ends its worker, which holds the only copy of the earlier bundles' values.
- **Tried:** a worker that runs the bundle again in a new interpreter. The case still failed. With each task also made a bundle of its own, it passed.
- **Why that was not kept:** every task of every graph then takes a loop, and every value between two tasks must be pickled, which some can't be. It changes the numbers that a seeded graph draws. To cut chains only after a fault would change them with the fault. And a lost node still loses its values, so the graph would still start again.
- **Test:** `xarray/connected_graph_starts_again_at_each_fault`, expected to fail.
