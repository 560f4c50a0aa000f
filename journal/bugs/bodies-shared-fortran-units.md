# Iterations shared the Fortran units that a body opened

**Showed** as up to three quarters of a table's values read wrongly, with no fault and no error, and as wrong records from a unit left open between loops, after a fault
or a conflict. A C descriptor in a static led `main` to another file. **Found by** a tester (model) of the clients, and one of the core.

**Cause.** libgfortran has one table of units for a process, and opens a file only once. Only `main`'s units were guarded.

**Fix.** An `open` in a body makes the loop serial, on one node, unless it makes a new scratch unit. A serial loop that ends with a unit or a file's descriptor open fails, since `main` would think it open too. The next launch
closes what a failed one left.

A change to a mode of the terminal's units is refused, and an `open` of them that changes none is not: `bodies/fortran_opens_the_terminal`.

**Tests.** `bodies/fortran_units_of_bodies`, `bodies/descriptor_left_open`, and `bodies/streams_descriptor_left_open`, which a tester (model) of the fix found.

**Cost.** Loops that open a unit in each iteration are serial. A serial loop that forgets to close a descriptor now fails.

**Tried.** The first version lost the refusal of relative paths. A call counts as the runtime's own if the runtime has the nearest frame, and only a tail call had
kept the redirected statement off the stack. That frame is now marked. A refusal within `open` also left its unit locked, so that a serial loop hung when it warmed up again. It now
spoils the worker, as one within `read` does, and a failure in a warm-up ends the launch.
