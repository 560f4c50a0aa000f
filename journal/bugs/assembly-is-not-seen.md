# A parallel body's assembly sees its worker's state

- **Found by:** the list of known bugs.
- **Showed:** a `syscall` instruction missed a file that has a relative path, and `stmxcsr` missed a flag that `main` had raised. Neither gave an error.
- **Cause:** Tarn watches calls of the C library, and these make none.
- **Fix:** none.
- **Not chosen:** to make every loop serial in a program that holds either instruction. Nothing shows whether a body reaches it, and a deferred step would refuse programs that are right.
  [`_MM_SET_FLUSH_ZERO_MODE`](flags-read-without-a-call.md) holds the second, which no processor can trap. A seccomp filter on the program's own addresses could trap the first. That has not been tried, as confinement lets only Python's workers add filters.
- **Test:** `engine/assembly_sees_the_workers_state`, which is expected to fail.
