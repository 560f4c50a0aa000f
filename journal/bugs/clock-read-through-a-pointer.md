# A serial body could read a clock unseen

- **Found by:** reading the watchers of a serial loop's calls.
- **Showed:** a step saved other values than it had read, once it had to run its loop again. The seed came from `clock_gettime` or `steady_clock::now` through a pointer, or from `rdtsc`.
- **Cause:** only jump tables were watched.
- **Fix:** no worker's run is kept if the program takes the address of a function that is not known to be harmless, or has an instruction that reads the processor's clock or random numbers.
- **Not chosen:** to point such addresses at watchers. Pointers travel from `main` with their own values.
- **Tests:** `engine/serial_body_reads_a_clock_unseen`. A global that `dlsym` had set was refused already.
- **Cost:** all serial loops of such a program run in it.
