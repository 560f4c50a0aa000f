# A serial loop failed beside an exclusive step that waited for a third thread

- **Showed:** an exclusive step waited over 2 s for a future. Another thread's serial loop then ran without that step's locks, met its write, and failed. It wrote nothing.
- **Cause:** any long sleep in an exclusive step was taken for a wait on the loop, [which would hang](../serial-loops.md#threads-that-wait-for-each-other).
- **Fix:** the loop waits on while another of the program's threads is awake or waits for the cluster, since that one may end the sleep.
- **Test:** `bodies/serial_loop_beside_a_waiting_step`.
- **Left:** nothing shows whom a sleeper waits for, and a thread that is awake may be a bystander. So the loop still goes ahead after 30 s, and a step that does wait for the loop takes that long beside such a thread.
  A thread that blocks all signals is taken for one of Tarn's. Waits that can't be seen at all [end by a time limit](../serial-loops.md#threads-that-wait-for-each-other) too.
