# A failed loop waited for iterations that a plain loop never starts

**Showed** as a loop that never ended (`bodies/failure_awaits_later`).

**Found by** the review of 0.2.0.

**Cause.** Only its own worker knew of a failure, and nothing could stop a running iteration.

**Fix.** Workers report a failure with each census. If the launch goes on for 2 s more than it would take to get there again, the caller
replaces them and runs only the lower iterations.

**Tests.** The case.

**Cost.** Those iterations run twice.

**Tried.** Interrupting fibers with a signal would miss shipped calls, which don't know their iteration.
