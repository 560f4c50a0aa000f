# errno was lost after a parallel loop

**Showed** as no `EDOM` after a loop that took logarithms of negative numbers (`bodies/errno_after_loop`).

**Cause.** Only a serial loop brought `errno` back, and after any other it had what Tarn's own calls had left.

**Fix.** A fiber that ends with `EDOM` or `ERANGE` reports it. The caller gets the latest, or else what it had before. To make such loops
serial lost: any `exp` that underflows would cost a loop its cores.

**Test.** The case. **Cost.** A field in each launch's reply.

Which of two kinds came later was [fixed next](errno-of-two-kinds.md).
