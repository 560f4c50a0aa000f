# Some calls on a body's own files just returned an error

**Showed** as -1 from `truncate`, `creat`, `link` and others in `$TMPDIR`, where a plain loop succeeds (`bodies/denied_file_calls`). **Found by** reading the code (model).

**Cause.** A worker's confinement denies them, and only a change of permissions was reported.

**Fix.** `truncate` and `creat` open the file, which a worker may. Any other call that fails there with `EPERM` or `EXDEV` fails the loop. The confinement is unchanged.

**Tests.** The case.

**Cost.** A body that would have gone on without its link now fails.
