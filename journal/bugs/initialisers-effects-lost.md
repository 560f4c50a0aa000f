# What a static's initialiser read or did was lost

**Showed** as a lost update (`loops/static_constant_read_is_lost`), as a run-once initialiser whose write never happened
(`bodies/run_once_initialiser`), and as a constant from a snapshot that was thrown away (`bodies/static_from_old_snapshot`).

**Cause.** A rehearsal was given up as soon as the initialiser ended, and only the value was kept. That went into `main`'s
variables at once. For stencils and reductions along axes, the rehearsal even had a snapshot of its own.

**Fix.** A rehearsal is part of its loop's try: its reads join the read set, and its values wait for the save. It tries the
iteration with and without the initialiser, and if they differ the loop runs serially that once. See [rehearsals](../rehearsals.md).

**Tests.** The three cases, and `library.Initialisers` for each form of loop.

**Cost.** An iteration that reaches an initialiser runs twice more. A loop whose initialiser has other effects, or whose body
prints in that iteration, has one thread that once. Workers and callers must be of one release, as before.
