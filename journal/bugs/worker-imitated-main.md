# A serial loop's worker was not quite `main`

**Showed** as a chain or a table that dangled in `main` (`bodies/hidden_chain_among_kept_blocks`, `bodies/offset_table_along_axes`), a
stale `gmtime` (`bodies/gmtime_result_stays_mains`), and a body that waited for ever for a thread (`bodies/mains_pool_is_spun_on`).

**Cause.** The loop ran in another process, and only what Tarn could recognise came back.

**Fix.** It [runs in the program](../serial-loops.md), once.

**Tests.** Those, `bodies/serial_loop_runs_once` and `bodies/serial_loop_exceeds_memory`. `bodies/failure_leaves_statics` takes the place of the
cases that required a failed loop's changes to be taken back.
