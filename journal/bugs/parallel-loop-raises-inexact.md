# A parallel loop always raises `FE_INEXACT`

- **Found by:** a review of the promises that 0.4.0 weakened.
- **Showed:** after a loop of integers.
- **Cause:** the program raises the flag, since it can't know that no body did.
- **Fix:** none is needed. C lets any call raise a flag unless its manual says otherwise, and the reference says that this one does.
- **Tried:** the flags that workers report to a program that reads them inline. For three loops of integers, a debugger showed `FE_INEXACT` in every report, as the runtime computes on the same threads.
- **Tried next:** to watch it like the other flags, so that a loop which may raise it is serial. The test then passed. But after `feclearexcept(FE_ALL_EXCEPT)`, a deferred step refused even a loop of
  integers, in a program that tests only `FE_INVALID` and is right today.
- **Not chosen:** to clear it around each part of the runtime. Vector versions also compute lanes that they drop, so the flag would depend on the layout.
- **Test:** `engine/exact_loop_raises_inexact`, which checks that.
