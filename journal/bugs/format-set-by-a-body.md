# A format that a body set on std::cout stayed in its worker

**Showed** in `bodies/cout_format_set_by_a_body`. It also reached later loops there.

**Found by** a tester (model) of the fix for the process's state.

**Cause.** Formats travelled one way, and a change was not noticed.

**Fix.** They are compared when a fiber stops. A change makes the loop serial, and comes back with the thread's state.

**Tests.** The case.

**Cost.** A body that prints with `std::fixed` or `std::setprecision`, and leaves it so, now runs serially.
