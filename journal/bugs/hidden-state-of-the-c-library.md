# What the C library keeps between calls stayed in its process

**Showed** as `main` going on from its own `strtok` after a body had begun another (`bodies/strtok_outlasts_its_loop`), and as `mktime` being an
hour out, on some layouts, in the hour that comes twice (`bodies/mktime_in_the_repeated_hour`). **Found by** testers (model) of the core and of the clients.

**Cause.** `strtok` made its loop serial, but its position neither went to the worker nor came back. `mktime` starts from the offset that its last
call found. A thread that a body had started could call such functions without making the loop serial.

**Fix.** `libtarn.so` keeps those, and the state of `mbrtowc` and its kin, and they travel with the thread's state. Only what a body has used comes
back, as another thread may be using the rest. A position in memory that the other side lacks gives an error when it is used. `initstate`, `hcreate`,
`getpwent` and their kin fail the loop.

**Tests.** The cases, and `bodies/strtok_stays_in_its_worker`.

**Cost.** A loop is serial if it calls `mktime` with a negative `tm_isdst` in a zone with summer time, or `mbrtowc` with no state. One whose static's initialiser
uses any of these runs serially once. Each `mktime` also calls `timegm`.

**Tried.** On paper, the position as one of the program's globals. A body that splits a local string would then have failed its loop.

**Still open** (`bodies/gmtime_result_stays_mains`, found by a tester (model) of the manual). A body's `gmtime` does not overwrite the result of
`main`'s, as the buffer is the C library's and stays in the worker. Each of a dozen such buffers would have to travel both ways, and a `tm` points to
its zone's name, which only its own process has. No fix was tried. The [other limits](../../docs/internals/globals.md#limits) are open too.
