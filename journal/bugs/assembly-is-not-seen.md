# A parallel body's assembly saw its worker's state

- **Found by:** the list of known bugs.
- **Showed:** a `syscall` instruction missed a file that has a relative path, and `stmxcsr` missed a flag that `main` had raised. Neither gave an error.
- **Cause:** Tarn watches calls of the C library, and these make none.
- **Fix:** a worker overwrites both instructions with a trap, and a body that reaches one has its loop run in the program.
- **Cost:** a body that uses `_MM_SET_FLUSH_ZERO_MODE` is now serial, even if it restores the mode, since that macro reads the flags too.
- **Test changed:** `Ambient.FlushingToZeroIsAsInAPlainLoop` required that macro's form to stay parallel. It now sets the mode without reading it.
- **Not chosen:** to make every loop serial in a program that holds either instruction. Nothing shows whether a body reaches it, and a deferred step would refuse programs that are right.
- **Tests:** `engine/assembly_sees_the_workers_state`, `bodies/assembly_runs_in_the_program`.
