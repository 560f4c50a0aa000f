# Under TARN_DEBUG, a failed loop left its statics changed

**Showed** in `bodies/debugged_failure_keeps_statics`. **Found by** a tester (model) of the fix for statics.

**Cause.** The bodies run on `main`'s own variables, as a plain loop does. A plain loop that throws leaves them changed too, but a loop
that is run again after a conflict changes them twice.

**Fix.** The heap is now tracked in that mode too. `globals::Undo` copies the variables and their blocks before each try, puts off the
freeing of those blocks, and writes the copy back unless the try is saved.

**Tests.** The case, `bodies/debugged_failure_keeps_the_heap` and `bodies/debugged_conflict_counts_once`. At first any word in the range of
addresses passed for a pointer, so a histogram could prevent the restore. A tester (model) of the fix found that. The address must now be mapped.

**Cost.** Each debugged loop copies the program's statics, their blocks of up to 64 MiB, and the system libraries' variables. Blocks
come from the arena, where a checker of `malloc` that is not a sanitizer doesn't see them.

**Threads.** At first nothing was taken back once the program had started a thread (`bodies/debugged_failure_beside_a_thread`). Now it is, if each other thread has
ended or has slept throughout, as its state and processor time show. Their blocks are tracked too, at the cost of a lock for each. That case's thread
raced with the loop, so it now has one that is joined, one that sleeps and one that is woken. The first form lives on in the case below, with a thread that keeps running.

**Still open** (`bodies/debugged_failure_beside_a_busy_thread`). Nothing is taken back in these cases, since a wrong restore would corrupt a
program that works:

| case | why |
|---|---|
| another thread runs during the try | a comparison can't tell who wrote a word, and would undo that thread's work and locks. Protecting pages could tell, but stops gdb at every fault. To pause the thread would hang a body that needs its lock. To refuse a second run would stop threads whose loops merely conflict |
| a thread was started before `main` | its blocks are not tracked |
| a sanitizer | it owns the heap, so blocks can't be listed or kept. To restore the variables alone would leave a container half restored |
| a block of over 64 MiB, though the rest is taken back | to copy it for each loop could double the program's memory. A worker is not sent it either |
| a changed word points to untracked memory, or a system library's variables have changed | a file's buffer or the library's lists would no longer agree with what was restored |

**Tried.** Beside a thread that runs, we took back every changed word but those that changed again in the next 50 ms. The open case passed. But what a thread had written only once was undone too,
and `bodies/debugged_failure_beside_a_thread` lost that thread's work, so it was dropped. The other ways in the table were weighed on paper only.
