# A pool hung on an array that it could not use

- **Showed:** `multiprocessing.Pool().map` never returned, after a fork or with a removed array.
- **Found by:** an independent test of the manual's caveats.
- **Cause:** unpickling raised, and a pool's process dies of that without answering.
- **Fix:** such an array raises where it is used, and each use tries to open it again.
- **Tests:** `xarray/pool_hangs_on_an_array`. `test_it_follows_a_renaming_and_ends_with_a_removal` now expects the same error from each use.
- **Cost:** `pickle.loads` no longer raises.
