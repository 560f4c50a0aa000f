# A call of `gmtime` made a failed loop keep its variables

- **Found by:** a review of the promises that 0.4.0 weakened.
- **Showed:** a body added a day to a global and threw at index 7. The global then held 8.
- **Cause:** a worker gave up at the first call that fills one of the C library's buffers, so the loop failed in the program, where nothing is undone.
- **Fix:** a serial loop's worker goes on with its own buffer. A failure there stands. After a success the loop runs in the program, which so gets the buffer's contents.
- **Not chosen:** to put the program's variables back. A restored pointer to a stream that the body has closed would crash a right program.
- **Again:** after one success the loop went straight to the program, so its second failure kept variables though its first had not. Outside a step, it is now tried on a worker at every call.
- **What stays:** it still goes straight there once it has succeeded within a step, where each dropped try would replay all earlier loops. So does a body that uses a file, or `strtok` (`engine/failure_in_the_program_keeps_variables`).
- **Test:** `engine/failed_loop_that_splits_times_keeps_no_variable`.
- **A test that changed:** `bodies/bad_index_in_a_serial_region` needs a failure in the program, so the success before it is now within a step.
- **Cost:** each success outside a step runs twice, and starts new workers. A long loop's first runs three times. A loop of ten iterations took 45 ms a call, from under 1 ms.
