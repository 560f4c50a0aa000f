# A running worker could read its code from disk again, unchecked

- **Found by:** reading the code. It was not reproduced, as Linux lets nobody write to a running program.
- **Cause:** the node checks the copy only as a worker starts, and pages are read when needed.
- **Fix:** a worker locks its program's code and constants in memory.
- **What stays:** code beyond the limit on locked memory, by default 8 MiB. Nor can Tarn vouch for its installation, since the check would be part of what is damaged.
- **Reproduced later** for a library of the installation, which can be written while it is in use: a sine was wrong, with no error (`engine/library_damaged_under_a_worker`).
- **Fix for that:** before each answer, a worker compares its libraries' change times with those at its start, and exits if one differs. A file that was replaced or removed doesn't count, as its pages stay.
  Rot with no change of times is now an assumption (`engine/library_rots_under_a_worker`).
- **Tried:** to give each worker its own copy of every page of its code and tables. That case passed, but a node of 64 MiB then took 81 in `stress/tiny_blocks_pass_memory_cap`, for 57.
  Nor would it see damage to `libtarn.so` from before the worker's start.
- **Tests:** `engine/workers_code_is_read_again_unchecked` requires the lock.
- **Cost:** one resident copy of each running program on a node.
