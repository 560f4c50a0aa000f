# A deferred loop's errno was hidden

**Showed** when a program's loops were compared in plain and deferred steps. After `errno = 0`, a loop that took the root of a
negative number, and a read of an element, `errno` was 0 only in the deferred step.

**Cause.** The read ran the waiting loops from within the runtime, which puts `errno` back as it returns. So did a `double`'s increment of a
`float`, and the write that filled the room for waiting work.

**Fix.** Each runs them before it enters the runtime.

**Test.** `loops/deferred_errno_at_an_element`.
