# A body waited for ever for a thread of `main`'s

**Showed** in `bodies/mains_thread_pool`.

**Found by** the review of 0.2.0.

**Cause.** A pool's queue travels, but its threads don't.

**Fix.** A serial body fails once it has slept for a second on a futex with no time limit, while no thread that a body or an initialiser
started is there to wake it (`execute/sleep_watch.hpp`).

**Tests.** The case.

**Cost.** None. A body that polls, or has threads of its own, is not noticed.

**Tried.** A list of the functions that wait would miss the inline waits of `<atomic>` and `<semaphore>`.
