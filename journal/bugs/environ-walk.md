# A body that walked `environ` found none of main's variables

**Showed** in `bodies/environ_walk`.

**Found by** the review of 0.2.0.

**Cause.** Only `getenv` was watched.

**Fix.** In a worker, the C library and the rest of the runtime are rebound to a private variable, and the program's own leads to a
page that can't be read. The fault is named. `/proc/self/environ` is refused too.

**Tests.** The case, and `bodies/environment_by_any_route`.

**Cost.** A walk that looks for a variable that is not set now fails too. `getenv` of one still works.
