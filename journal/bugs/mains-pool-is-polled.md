# A body polled for ever for a thread of `main`'s

**Showed** as a loop that never ended (`bodies/mains_pool_is_polled`).

**Found by** reading the fix for mains-thread-pool.

**Cause.** Only one endless sleep was noticed. And if the body's own thread wrote the pool's queue, the loop did not even become serial, as that was
looked for only when a fiber stopped.

**Fix.** Each census looks for such a write. In a program that has started threads, a serial body fails once it has polled for 10 s (`execute/sleep_watch.cpp`).

**Tests.** The case, with four ways to wait and a long computation. A tester (model) of this fix found that a computing thread was overlooked if it had been given a name (`bodies/named_thread_computes`).

**Cost.** There, an iteration that mostly sleeps for 10 s, in several naps, is refused. One that lasts over a second gets a signal five times a second while it
computes. A spin that counts its tries, or reads the clock, is still taken for work.

**Tried.** On paper, running the loop in the caller, where the pool is. A try that fails there can't be undone.

**Still open** (`bodies/mains_pool_is_spun_on`). No watcher can get every such spin right. `while (!answered && ++tries < limit)` is a long computation that
can be cancelled if the limit is 10^11, and a hang if it is 2^63, and the two run the same instructions. These were weighed on paper:

| option | why it lost |
|---|---|
| a limit on an iteration's time | it refuses long bodies |
| asking whether `main`'s threads use what the body writes | so does a thread that logs progress |
| counting samples in `sched_yield` as idle | on a busy machine, a body that computes and now and then yields is mostly found there |
| following one lap's data flow, to prove that no branch depends on what changes | it needs a decoder for each processor. A spin that backs off, or reads the clock, does branch on that |
| running a suspect in the caller | the only one that gives the serial answer. But a long body that then fails or conflicts [leaves its statics changed](debugged-loops-keep-statics.md), so a hang becomes a wrong answer |
