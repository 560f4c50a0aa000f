# Statics came back at the wrong time

| case | how it showed | cause |
|---|---|---|
| `loops/error_after_commit` | a plain `Error` from a loop that had been saved | statics came back after the commit, and two threads' loops could claim one address |
| `loops/serial_stencil_counts_twice`, `bodies/stencil_statics_twice` | a counter counted tries that had conflicted | each sweep was a loop of its own, whose statics came back at once |
| `loops/stencil_starves` | a stencil never ended beside a writer | its sweeps were an ordinary step, which takes no locks for its second try |
| `bodies/operator_statics` | an operator's count was short | the caller made the last merges, and the worker's copy then overwrote theirs |
| `bodies/static_destructor` | a static's destructor never ran | its registration stayed in the worker |

**Fix.** `LoopTry` holds all that one try of a loop leaves: statics, calls of `atexit`, the thread's state and output. Everything
that can fail is done before the commit, under a turn that one thread has at a time. All of a stencil's sweeps are one try. A serial
loop's worker makes all the merges.

**Tests.** The cases, `library.Statics.ComeBackFromAllOfALoopOrFromNoneOfIt` and `LoseNoUpdateToAnotherThreadsLoop`.

**Cost.** Serial loops of different threads take turns until they are saved, and not only while they run. Each word that comes back
travels with its old value, and is kept in a tree meanwhile.
