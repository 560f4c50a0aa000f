# Records of blocks read, and open chunks, had workers killed

**Showed** in `stress/reads_of_many_blocks` and `stress/ordered_reduce_in_many_sweeps`, at 320 MiB on nodes of 64M.

**Found by** reading the fixes for scattered-reads-cannot-be-saved and ordered-reduction-open-chunks.

**Cause.** Five lists and tables grew with each block read. And a worker that had no iterations for a sweep took in its reduction's values, while
other workers' iterations still owed one to nearly every chunk.

**Fix.** Routes and the read-ahead's memory are caches with a bound. Reads are reported as they go, and coarsened past a bound. The log keeps a bit and 8 bytes
for a block. Values and writes wait until no worker has iterations.

**Tests.** Both cases.

**Cost.** A step that reads that much can conflict over a block that it has not read. A plan has a new field.

**The loop that thrashed** in 64M beside ten other programs does end. Each worker there has its least share, 8 MiB, which leaves 2 MiB for 6 MiB of blocks. Alone with
that share the loop took 4.6 s, and 0.14 s with twice as much. The promises kit's `crowd` leg, with the seed that had failed, broke no promise on three cores that were never
idle, and its longest call took 142 s. A larger least share would take such a node further past `--memory`, so it stays.

It can't stand still, for three reasons. The `Loader` goes round the waiting blocks in order, so none is passed over. A block is handed to its waiters while it is held,
so it can't leave before they have it. And `Pager::make_room` waits only while something can still be moved out. So each read costs at most one load.
On four nodes of 64M beside ten idle programs, on two busy cores, 25 reads an iteration took 2 to 5 s and 400 took 12 to 16 s, in one run under each of three policies, with the serial values.
