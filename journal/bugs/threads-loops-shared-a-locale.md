# Loops of two threads overwrote each other's locale and time zone

**Showed** as wrong values of `towupper` in four loops of ten, while another thread ran loops under another locale. **Found by** a tester (model)
of the core.

**Cause.** A worker has one `ProcessState`, but launches took turns only if their globals differed.

By reading we found a second: `setlocale` gives `isalpha` and its kin new tables only on the thread that calls it, and one thread of a worker
did. A plain program with a Latin-1 locale showed that.

**Fix.** That state is part of what launches must share, in the caller and in the worker. Each thread takes up the locale's tables at each launch.

**Test.** `bodies/locale_of_each_thread`. The tables have none, as it would need an 8-bit locale to be installed.

**Cost.** Such loops no longer overlap. **Tried.** Nothing else.
