# A pool's accesses escaped the serial loop that asked for them

- **Found by:** an independent test of loop bodies.
- **Showed:** a body had a pool of `main`'s do `a(i + 1) = a(i) + 1`. Each write took effect by itself, so the values were wrong, and a failed loop was saved in part.
- **Cause:** the pool's thread passed for an independent caller, and the loop even gave up its locks for it.
- **Fix:** while a body runs in the program, another thread's write outside a step waits for the loop's end. So does its read of an array that the step or the iteration has written. If the body
  turns out to be asleep until that thread goes on, the access throws.
- **Not chosen:** to make such an access part of the loop. Nothing tells a pool from an independent thread that the body waits for, whose acknowledged write would be lost with a failed loop.
- **A body that polls** looks the same whether it waits for its pool or for a file. At first the write was let through after 30 s, unless the body had captured the array, and so outlived a failed
  loop (`engine/polled_pools_write_escapes_a_failed_loop`). Only a break can end that: the write now throws. Beside one long call of the system it waits for up to 10 minutes
  (`engine/write_beside_a_body_that_awaits_input`), and a pause of the whole program doesn't count. `bodies/serial_loop_waits_unseen` now makes its write in a step.
  A write still passes if the body only waits for a mutex that the writer holds (`engine/write_under_a_shared_mutex_is_refused`, from an independent test of this fix).
- **Tests:** `engine/pools_writes_escape_a_serial_loop` and `engine/serial_loops_are_whole_or_nothing`. `bodies/serial_loop_awaits_a_writer` expected such a write to pass. It now expects the
  refusal, and its old outcomes for a write in a step.
- **Cost:** a thread that a body waits for must put its own writes in a step.
