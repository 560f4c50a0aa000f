# Exception flags that main read without a call missed what a loop raised

**Showed** in `bodies/mxcsr_flags`.

**Found by** the review of 0.2.0.

**Cause.** A parallel loop's flags stayed in its workers, and only `<cfenv>` told that they were wanted.

**Fix.** If the program's code holds the instruction that reads them, or imports Fortran's, each thread reports all that it has raised.

**Tests.** The case, and `bodies/errno_by_any_route`, which also finds none raised needlessly.

**Cost.** A test of the flags when a fiber stops, in such programs. They may get a flag that a body cleared, or that an unused lane
raised.

**Tried.** To run such loops serially, as after `feclearexcept`, would be exact. But `_MM_SET_FLUSH_ZERO_MODE` holds the same
instruction, and such programs underflow all the time.
