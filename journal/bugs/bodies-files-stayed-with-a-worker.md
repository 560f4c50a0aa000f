# A body's file in `$TMPDIR` stayed with its worker

**Showed** as a running total, kept in such a file over three loops, that began again after a node was lost or workers were replaced, and counted twice after a
conflict. There was no error. **Found by** a tester (model) of the core.

**Cause.** The worker's folder outlasted a launch, but was neither returned to the caller nor rolled back.

**Fix.** It is treated as statics are. A serial launch starts by making the folder equal to the caller's copy, and returns what it leaves. The caller keeps that once the
loop is saved. Over 16 MiB, or anything but files and folders, fails the loop.

A tester (model) of the fix found that a loop which only removed such a file stayed parallel, so the file came back. So did one whose thread
used a file, or that left one from `mkstemp`: `bodies/own_files_by_any_route`. Only a name from `mkstemp` that is removed again is now parallel.

Another found that a worker then blamed later loops, and other threads', for such a file: `bodies/left_file_stops_no_later_loop`. Each launch now keeps its own list.

**Tests.** `bodies/own_files_outlast_workers`.

**Cost.** Files that are left travel with every later loop of the program. They keep their contents, and not their times or modes.

**Tried.** These were reasoned about. Failing every loop that leaves a file would break scratch files that are overwritten each time, which were right. Emptying the folder
and failing a later loop that misses a name would do the same, as HDF5 looks for a file before it creates it.
