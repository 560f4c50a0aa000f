# The manual's retry counted twice

- **Found by:** an independent test that cut a program off after each of its messages.
- **Showed:** a serial loop added 10 to a global. `settle` said "not applied", the program ran the loop again, and it saved 20 (`engine/unapplied_loop_counts_twice`).
  The same followed any `tarn::Error` from a loop that ran in the program, and a `Conflict` from a step in which a serial loop had returned (`engine/retried_step_counts_twice`).
- **Cause:** an `Error` promised only that no array was written. Only a body's own failure mentioned the variables, in its text, which no handler reads.
- **Fix:** the type says it. A `VariableWatch` lives during each loop, step and wait for a save, and hears when a change becomes final. It then turns an `Error` into `VariablesChanged`, which is not one.
  The program remembers such calls whose outcome is unknown, and such steps' names, for `settle`.
- **Not chosen:** to undo the changes. [That fails](../serial-loops-on-a-worker.md#what-stays-open) for files, and a step's function has seen them. Nor can a comparison show that a body in the program changed nothing, so it always counts, even under `TARN_DEBUG`.
  Only Tarn's own bodies are known not to, which keeps Python and imports as they were.
- **Cost:** a step whose serial loop writes only scratch space no longer throws `Conflict`, though a retry would be right. Its handler needs `rethrow_nested()`.
