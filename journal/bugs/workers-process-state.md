# Bodies saw the worker's descriptors, folder and settings in place of main's

**Cause:** the functions that are watched were a short list, and some settings did not travel.

| showed in | fix |
|---|---|
| `bodies/mains_descriptor` | every function of the C library that takes a descriptor is checked, from one table. A descriptor is the body's only if its making was seen, so a maker that is missing from the table gives a refusal |
| `bodies/relative_glob` | the other functions that take a path are interposed. The list was made from glibc 2.36's headers |
| `bodies/mains_tmpdir` | a serial launch returns the files that it missed in its `$TMPDIR`, and the loop fails if the caller has one |
| `bodies/shared_c_buffer` | `fcvt` and its kin make a loop serial. Seeding a generator, and `hsearch`, fail it |
| `bodies/cout_state` | the fill character and the error state travel. So do a named locale, and another standard stream's buffer. Printing to a stream that has main's own buffer or facets fails |
| `bodies/fortran_byte_order` | workers start with the caller's `GFORTRAN_` variables, and take on what a Fortran main program set from its flags |

**Tests:** the cases, the `ProcessState` scenarios, and `tests/examples/test_fortran.py`.

**Cost:** a launch carries a few more bytes. A body that prints to a redirected stream now fails, where its text went elsewhere.

**What failed:** passing a redirected call on hid its caller from the interposed function, so relative paths went unseen. The
caller is now handed on. Refusing every changed stream caught sound programs (`bodies/print_after_imbue`), and counting `mkstemp` as a
use of `$TMPDIR` made loops with Fortran's scratch files serial. ThreadSanitizer calls `mkdir` before it has started.

Other routes were [closed later](descriptors-by-other-routes.md). A system-call filter
would need no list, but it can't tell a body's call from the runtime's without walking the stack in a signal handler.
