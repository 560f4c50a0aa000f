# A call of `gmtime` made a failed loop keep its variables

- **Found by:** a review of the promises that 0.4.0 weakened.
- **Showed:** a body added a day to a global and threw at index 7. The global then held 8.
- **Cause:** a worker gave up at the first call that fills one of the C library's buffers, so the loop failed in the program, where nothing is undone.
- **Fix:** a serial loop's worker goes on with its own buffer. A failure there stands. After a success the loop runs in the program, which so gets the buffer's contents.
- **Not chosen:** to put the program's variables back. A restored pointer to a stream that the body has closed would crash a right program.
- **Tried:** a try on a worker at every call outside a step. Later failures then kept no variable, but each try replaces the program's workers. A small loop took 45 ms for under 1,
  and an independent test found that another thread's step never ended, and that `tarn cancel` missed the program, whose ID kept changing. So it was undone. The tests are in `engine/`: `repeated_serial_loop_replaces_the_workers`, `serial_loop_starves_another_threads_step` and `cancel_misses_a_program_with_a_serial_loop`.
- **What stays:** after one success, that loop goes straight to the program. So does a body that uses a file, or `strtok` (`engine/failure_in_the_program_keeps_variables`).
- **Test:** `engine/failed_loop_that_splits_times_keeps_no_variable`.
- **Cost:** such a loop's first success runs twice, or three times if it is long.
