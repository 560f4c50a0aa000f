# Fortran in a body did not see main's units

**Showed** as skipped writes after `inquire(opened=)`, and fallback values after `read(iostat=)` (`bodies/fortran_mains_units`).

**Found by** a tester (model) of the clients.

**Cause.** libgfortran's table of units is the worker's.

**Fix.** The caller notes which units are open, and a statement on one of those fails the loop. If a body's `newunit` gets the number
of one of them, the body is told another, so the two can't be confused.

**Tests.** The case, and `bodies/fortran_own_units`.

**Cost.** A lock for each statement in `main`. It relies on the layout of libgfortran 5's statements.

**Tried.** To refuse every unit that the body had not opened would catch the usual search for a free one.
