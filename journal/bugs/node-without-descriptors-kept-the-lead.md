# A node without descriptors kept new programs from its groups

- **Found by:** the fault test's `NoDescriptors`.
- **Showed:** `tarn status` called the node down, and said that three of seven groups waited for it.
- **Cause:** its old connections worked, so it went on leading, but it could accept no new one. On one machine a program takes no detour.
- **Fix:** the node reports the lack, and is set aside as one that is stopping is. `tarn status` has that from the other nodes.
- **Tests:** `hangs/node_out_of_descriptors_keeps_new_programs_out`, and that fault.
- **Cost:** a node opens eight descriptors for each report of its health.
- **A race in the test:** it asked for the status as soon as its program had ended, at times before the node's next look at its descriptors. It failed so once, and 13 of 24 trials needed up to 1 s more. It now asks once, 4 s after the fault.
