# A serial loop on a worker differed from one in the program

- **Found by:** an independent test of [the move to a worker](../serial-loops-on-a-worker.md), before any release had it.
- **Showed:** a generator that was seeded from the clock gave other values in a replay than `main` had seen. Fortran's `random_seed` was lost, and a write to one of `main`'s units failed the loop. Output came out of order after `sync_with_stdio(false)`, and in Fortran.
- **Cause:** the worker had a list of the calls that need the program, and no such list is complete. One refusal bypassed it.
- **Fix:** the list now names the calls that are alike everywhere. Every other entry of the program's jump tables leads through a watcher, and a run that has used one is not kept. The C++ streams are flushed before a loop's output, and `stdout` after it.
- **Not chosen:** to compare a replay's statics with the first run's. Their padding and addresses may differ, so right programs would fail.
- **What stays:** a run that has failed is not judged so.
- **Two gaps,** which a later test of loops found: segments were kept whatever they had called, and code built with `-fno-plt` passes no jump table. Segments are now judged too, and no run of such a program is kept.
- **Tests:** in `engine/`: `replayed_serial_loop_saves_other_values`, `replayed_serial_loop_still_saves_other_values`, `serial_loops_output_comes_out_of_order` and `serial_fortran_body_loses_its_runtime`.
- **Cost:** more loops run in the program, even long ones with only scratch space, and on other processors than x86-64 all do once they have succeeded.
