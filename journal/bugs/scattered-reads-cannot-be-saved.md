# Lookups in a 30 TB array could not be saved

**Showed as** `stress/scattered_reads_of_large_array`: "a log entry of 41316932 bytes is over the limit". With 256M, 400,000
lookups took each worker past 500 MiB.

**Cause.** Every group was sent, and logged, every run of blocks that the loop had read. In workers, each thread's three tables
by block number took a page for every block that was read by itself.

**Fix.** A commit's claim is coarsened to a bounded number of runs (`store/client/claims.cpp`). That can refuse a commit
needlessly, but the caller then locks, and validates exactly by halving, so no step sees a false `Conflict`. For arrays of over
262,144 blocks, routes are kept in a hash table, and the two tables that inlined reads need are cleared once 2,048 of their pages are in use.

Giving each group only its own blocks lost: it is no bound, as three nodes have few groups.

**Tests.** `store.LargeRequests`, `store.CoarseClaims` and `Pass/VastArrays` stand for the case, which needs 3 GiB.

**Cost.** A loop with over 65,536 scattered runs is run again, under locks, if another program writes near what it read. A miss in a vast array
costs a hash lookup. A worker still keeps about 250 bytes for each block that it reads: 400,000 lookups on three nodes
now take 81 MiB each, and three million 320 MiB.
