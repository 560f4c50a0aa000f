# A body used main's descriptors by routes that were not watched

**Showed** as writes that were lost with no error: through `syscall()` or a body's own thread (`bodies/mains_descriptor_unseen`), and
through SQLite (`bodies/mains_database`).

**Found by** a tester (model) of the fix for the process's state, and a tester (model) of the clients.

**Cause.** The list of a body's descriptors belonged to its own thread, `syscall` was not redirected, and nor were pointers to
functions in a library's data.

**Fix.** A thread inherits its body's list. `syscall` goes to the checked function of that name, or is on a list of harmless calls, or
is refused, so a call that we forgot fails safely. Pointers in data are redirected, also in the copies that each launch restores.
`poll`, asynchronous I/O, `fdopen` within the C++ library and `/proc/self/fd` are checked too.

**Tests.** The cases, and `bodies/descriptors_by_any_route`, which also uses a body's own descriptors by those routes.

**Cost.** A lock for each checked call. An unusual `syscall` is refused though it might be right.

**Tried.** Redirecting only the live pointers would not last, as each launch restores a library's data. A system call that is written
in assembly is still unseen.
