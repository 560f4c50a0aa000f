# A write from Python waited for a group that had none of its blocks

- **Found by** an independent test of the fix for a thread's own writes.
- **Showed:** while any group was down, a write to an array of which the program held a result waited 2 s, and the result then conflicted.
- **Cause:** the write was a step, which took a snapshot of all open arrays. So it first asked all groups whether they were there.
- **Fix:** the step covers only its own array. An operation that notes how far all logs have got stops waiting, after 0.2 s, for a group of which two nodes are silent.
- **Test:** `xarray/write_waits_for_another_arrays_group`.
- **Also found:** a write to a healthy block waited all of `TARN_WAIT` for its own array's other groups, to check the result. It now goes ahead unless they answer at once, and the result then conflicts (`xarray/write_waits_for_its_arrays_other_group`).
- **Also found,** by an independent test of this fix: the step covered the result's handle, so a write failed after an append. It covers the writer's (`xarray/write_after_an_append_fails`).
- **Cost:** such a group's arrays may conflict needlessly with that operation's result, as they did after 2 s.
