# A loop that ships calls crawled on starved cores

- **Showed:** in the promises' check, on four cores with 1 to 15% idle, a loop of shipped calls with 560 bytes each took 26 s, and once 59 s, with no fault. Nothing was wrong or lost.
- **Found by:** a tester (model) of the core.
- **Cause:** traced by logging each thread's reads. A body of 1 µs was taken for one of 10 to 200 ms, probably from a first timing that waited for a block or a core. Each call then
  filled a batch, and some 480 batches' stacks filled the room for [suspended iterations](suspended-iterations-fill-memory.md). Past that room a thread makes its calls in place, and waits for
  each read itself. Those reads were still priced as if thousands shared a round trip, so they never earned a copy. Each call made 40 round trips, of 10 to 50 ms on those cores,
  and the calls that the thread was to serve waited behind them. The release has no such room, so this was new.
- **Fix:** such reads are counted, and four of them, with one more for each 16 KiB of the block, earn a copy. No clock has a say. With two or three callers making only such loops, the longest took
  14 to 27 s in most runs before, and 3.5 and 2.7 s in two runs after.
- **Test:** `loops/unshared_reads_crawl`, which counts the round trips of iterations that hold a lock.
- **Cost:** a copy of a block may be taken for reads that then stop.
- **Tried:** the first suspect was a false rate in `placement::Links`. The rate is indeed false there, at up to 5,000 ns a byte, but the loop stalled too where no link had been timed.
  Neither estimate has been changed.
