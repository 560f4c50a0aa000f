# Under TARN_DEBUG, a failed loop leaves its statics changed

**Showed** in `bodies/debugged_failure_keeps_statics`. **Found by** a tester (model) of the fix for statics.

**Cause.** The bodies run on `main`'s own variables, as a plain loop does. A plain loop that throws leaves them changed too, but a loop
that is run again after a conflict changes them twice.

**Still open.** No fix has been built. To restore a copy of the static storage is unsafe there: it would undo what other threads have done
meanwhile, and bring back pointers to blocks that the body has freed, as the heap is not tracked in that mode and can't be under a
sanitizer. What is left to try is to track the heap, put off its frees, and restore only in a program that has started no thread.
