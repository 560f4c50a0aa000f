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
