# A global table of rows made small loops much slower

- **Found by:** an independent model tester, in [an earlier fix](resident-loop-followed-any-pointer.md). No release had it.
- **Cause:** before each resident loop, every pointer of the table was looked up in the heap and in a hash table. Beyond 1 MiB of pointers the loop went to the workers.
- **Fix:** the last pointer of a trail needs only to lie in the tracked heap, and its address gives a bound on its block's size. Blocks are looked up only if those bounds pass what a launch carries. The limit is now 64 MiB.
- **Measured:** on a busy machine, 400 loops take 0.06 s with 30,000 rows, and 0.12 s with 60,000. The tester's 200 took 1.13 and 5.3 s. A first form, with two calls for each pointer, took 0.20 and 0.38.
- **What stays:** about 5 ns for each row before each loop, and more for a table of three levels (`limits/global_table_of_three_levels_makes_small_loops_much_slower`, expected to fail). To look only now and then would make it a matter of timing whether a wrong pointer fails its loop.
- **Test:** `limits/global_table_of_rows_makes_small_loops_much_slower`.
