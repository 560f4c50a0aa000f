# A pool's accesses escaped the serial loop that asked for them

- **Found by:** an independent test of loop bodies.
- **Showed:** a body had a pool of `main`'s do `a(i + 1) = a(i) + 1`. Each write took effect by itself, so the values were wrong, and a failed loop was saved in part.
- **Cause:** the pool's thread passed for an independent caller, and the loop even gave up its locks for it.
- **Fix:** while a body runs in the program, another thread's write outside a step waits for the loop's end. So does its read of an array that the step or the iteration has written. If the body
  turns out to be asleep until that thread goes on, the access throws.
- **Not chosen:** to make such an access part of the loop. Nothing tells a pool from an independent thread that the body waits for, whose acknowledged write would be lost with a failed loop.
- **What stays:** a body that polls for its pool looks like one that waits for input beside an unrelated writer. After 30 s, that write is still let through, unless the body has captured the array.
- **Tests:** `engine/pools_writes_escape_a_serial_loop` and `engine/serial_loops_are_whole_or_nothing`. `bodies/serial_loop_awaits_a_writer` expected such a write to pass. It now expects the
  refusal, and its old outcomes for a write in a step.
- **Cost:** a thread that a body waits for must put its own writes in a step.
