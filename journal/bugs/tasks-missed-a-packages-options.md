# Tasks missed an installed package's options

- **Found by:** an independent model tester.
- **Showed:** values were saved with the package's default units.
- **Cause:** an installed package is imported afresh, and nothing tells its options from its other state.
- **Fix:** [the witness](../world-and-witness.md#the-witness) refuses the computation. It only samples, so a rare branch still slips.
- **Tests:** `tasks/task_misses_an_installed_packages_option`, `test_tasks_witness.py`.
- **Cost:** the time of one to three tasks of each function.
