# An overlapped step was lost, and nobody was told

**Showed as** `loops/reduce_hides_failed_save`, `manual/wait_returns_before_saves`,
`manual/pool_threads_save_is_dropped`, `manual/create_does_not_await_saves`, `loops/step_at_exit_crashes` and
`manual/exit_on_interrupt_hangs`. By reading: a later step's own error marked an earlier failure as told, a follower
turned `OutcomeUnknown` into a plain `Error`, and a save whose thread could not start stayed in its chain.

**Cause.** A thread remembered only its last save, in a `thread_local` whose destructor was the only wait at exit.
Reductions along axes and serial stencils met that save's failure inside the `try` of their own retries.

**Fix** (`caller/library/saves.cpp`). A thread keeps all the saves of its chain, and so does each `Saving`, a skipped one
too. Whoever reports gives the first failure that is untold. Every operation reports before it starts. All threads'
saves are also in one list, which `exit` and `quick_exit` wait for. After that, or after the thread's own end,
`step_async` saves before it returns. If no thread can be started, the caller's does the saving. `exit` from a signal's
handler, which the unwinder can tell, waits 2 s and takes none of the library's locks. That alone left hangs, with plain
steps too, when the signal had come inside `malloc`. So such an `exit` first tries the locks of the heap and the event loop, and
ends the process without its exit handlers if that takes a second.

`settle` waits for the saves but doesn't throw: a program calls it while it handles the first step's `OutcomeUnknown`,
before it has waited for the followers.

**Tests.** The first five cases, and `tests/library/scenarios/unheard_saves.cpp`.
`DoNotKeepASignalsHandlerFromEndingTheProgram` there stands for `exit_on_interrupt_hangs`, which needs 150 interrupts.

**Cost.** `create`, `open`, `describe` and `list` between overlapped steps end the overlap. A handler that calls `exit`
gives a long save only 2 s.
