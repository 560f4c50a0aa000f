# A Fortran table that was assigned from reshape or pack did not travel

**Showed** as a loop that failed with "a global that main made to point into its own memory", after `table = reshape(...)`. So did a body that left
such a result in a module. **Found by** a tester (model) of the clients.

**Cause.** libgfortran allocates the result, and the variable keeps that block. Only the program's own calls of `malloc` were tracked.

**Fix.** libgfortran's calls of `malloc` are redirected, and those from its one function for results count as the program's. That function has no public
name, so a call of `trim` at the start finds it. Tracking all its blocks would put a worker's units and buffers among those that go back to the caller.
`main`'s results travel after its other blocks, so that one which no body uses can't take their room.

**Tests.** `bodies/fortran_keeps_a_result` and `bodies/fortran_result_takes_no_room`.

**Cost.** In `main` and in a serial loop, each such result takes the arena's lock. Those that variables keep travel with each loop, as other tables do.

**Still open.** A table that another thread of `main`'s OpenMP team allocates fails the loop that uses it (`bodies/openmp_team_allocates`). We tracked those threads, and the case
passed. But a team's 96 MB that no body used then crowded out a table of 3 MB, and three million `new` and `delete` on three threads took 0.79 to 0.90 s for 0.14 to 0.18 s.
That harmed programs which are right, so we took it back. 0.2.0 did not track those threads either.
