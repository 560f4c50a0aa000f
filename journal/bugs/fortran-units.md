# Fortran in a body did not see main's units

**Showed** as skipped writes after `inquire(opened=)`, and fallback values after `read(iostat=)` (`bodies/fortran_mains_units`).

**Found by** a tester (model) of the clients.

**Cause.** libgfortran's table of units is the worker's.

**Fix.** The caller notes which units are open, and a statement on one of those fails the loop. An `inquire` that asks only whether it
is open is told so. Workers open scratch files under the numbers that `newunit` gave `main`, so a body's units get others.

**Tests.** The case, `bodies/fortran_own_units` and `bodies/fortran_beside_mains_units`.

**Cost.** A lock for each statement in `main`, and an empty file in each worker for each such number. It relies on the layout of
libgfortran 5's statements.

**Tried.** At first a body whose `newunit` clashed was told another number. A tester (model) of that fix found that `ftell` did not know it,
that output of derived types was taken for `main`'s, and that the search for a free unit was refused.

Its test then showed that a body which stopped inside a `write` was tried again and again, since a worker that holds a lock gave its launch up
before the failure was reported. Such a loop now runs serially, up to its failure.
