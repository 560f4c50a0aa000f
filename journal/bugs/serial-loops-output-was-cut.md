# A serial loop printed a fifth of its lines

- **Found by:** an independent test of loop bodies.
- **Showed:** 4,096 of 20,000 lines came out, from the middle of the table.
- **Cause:** segments were kept if their statics joined up, though their output has a parallel loop's limit and order.
- **Fix:** segments that print are not kept. One worker keeps up to 64 MiB of a serial loop's output. A loop that prints more, or to both streams, runs in the program.
- **Test:** `engine/serial_loops_table_is_cut_short`.
- **Cost:** a loop with scratch space that prints uses one thread.
