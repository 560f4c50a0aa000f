# Bodies that used their own files were refused

**Showed** as a false claim that the body tests exception flags (`bodies/file_after_a_parallel_loop`), and as an OpenMP team that
could read its body's file only in the first loop (`bodies/team_reads_bodys_file`). Neither was released.

**Found by** a tester (model) of the fix for descriptors.

**Cause.** A redirected call's address stayed on record while the runtime saved the flags, so that was taken for the body's doing. And a
thread kept the list of descriptors of the launch that started it, though OpenMP's threads serve later ones.

**Fix.** The address is on record only during the call itself. A thread uses the list of whichever launch its starter is running.

**Tests.** The cases. **Cost.** None.
