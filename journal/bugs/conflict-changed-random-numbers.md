# A conflict changed a seeded computation's random numbers

- **Found by:** an independent test of Dask's tasks, by reading.
- **Showed:** after `random.seed(1)`, a save had other noise if a rival's write made it run again. So had the program's later draws.
- **Cause:** each try drew a new seed from `random`.
- **Fix:** a later try uses the seeds of the first, and takes back what that drew from the program's own generators.
- **Test:** `test_a_conflict_changes_no_random_number`.
- **Cost:** none.
