# A loop that Tarn made serial was not whole or nothing

- **Found by:** an independent test of loop bodies, and the list of known bugs.
- **Showed:** a failed loop had changed its globals, so its retry saved wrong sums. A loop failed if its program was paused beside a writer, or another thread's exclusive step took 35 s.
  A failed `assert`, a division by zero or `exit` ended the program.
- **Cause:** the body ran in the program, where nothing undid it, repeated it or caught its crash.
- **Fix:** it [runs on one worker](../serial-loops-on-a-worker.md), unless it needs the program. There, a crash or `exit` now jumps back to the loop's call, except with `TARN_SERIAL` or `TARN_DEBUG`.
- **What failed:** setting a rehearsal's constants before the save, as a serial loop's changes are, kept them from a try that then conflicted (`bodies/static_from_old_snapshot`). Leaving a
  reduction's last merges to the caller ran them twice (`bodies/operator_statics`).
- **Tests:** in `engine/`: `retried_serial_loop_counts_twice`, `paused_serial_loop_fails`, `serial_loop_fails_beside_a_slow_step`, `serial_bodys_failure_kills_the_program` and
  `serial_loops_are_whole_or_nothing`.
- **Tests that changed:** `bodies/failure_leaves_statics` and two of `Statics` expected a failed loop's changes, and now expect none. `bodies/bad_index_in_a_serial_region` and
  `bodies/serial_loop_exceeds_memory` are about loops in the program, so their bodies now ask for it. Both gained a run on a worker.
- **Cost:** a serial loop's assignments were [about three times slower](../serial-loops.md#figures) on a worker when that was last measured. Its output appears only at its end, and other threads' loops
  wait for it. A loop that needs the program is first tried on a worker, once.
