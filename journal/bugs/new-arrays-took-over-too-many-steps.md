# The new rules for named steps caught jobs that had worked

- **Found by** an independent test of those rules, before any release had them.
- **Showed:** a job skipped its steps on an array that had been reset, by a named Python step or beside a save that read it. A Python step was skipped for a C++ step's name. A job that reused a scratch array could not resume, and nor could one whose earlier run was restored under another name.
- **Cause:** a new array was taken to come from all that its step had read, or to go on from whatever a named step replaced. The two languages had been given one set of names. And a restore compared jobs by the names that their arrays once had.
- **Fix:** a C++ step's name no longer passes to a new array, so such a step throws and is never skipped. Python's names are apart again, and `settle` asks for both. A restore goes by the names that it restores. It also undoes later Python steps whose arrays were renamed aside, or if it names all of a folder's arrays.
- **Tests:** `steps/python_step_is_skipped_for_a_cpp_steps_name` and `restoring_an_earlier_run_stops_the_present_one`. `jobs_survive_drawn_changes` now lets a C++ job throw after a replacement, as the manual does.
- **Cost:** a named step's `OutcomeUnknown` has a call's ID, and no longer its name.
- **Later:** each result got [a lineage of its own](saves-misjudged-which-steps-they-hold.md).
