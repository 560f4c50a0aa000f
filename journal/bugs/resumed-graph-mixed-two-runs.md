# A resumed Dask graph mixed two runs of a task

- **Found by:** an independent model tester.
- **Showed:** after a worker's loss, the members of an ensemble had used two values of one weight, which a task had drawn from the clock.
- **Cause:** values pass between stages in transient arrays, whose reads were not noted. So sealed tasks were kept though the replay had rewritten their input.
- **Fix:** `BoxReader` tells the sealer of every transient array that it reads. The caller is not told, as it has no use for them and their blocks are freed as the graph goes.
- **Cost:** after a loss, a stage keeps no sealed task that has read an earlier stage's values.
- **Test:** `tasks/resumed_graph_mixes_two_runs_of_a_task`.
