# `nanmax` killed a program that traps invalid operations

- **Found by:** an independent test of kernels.
- **Showed:** `engine/maximum_kills_a_trapping_program`.
- **Cause:** a quick search compared and summed NaNs under the program's traps.
- **Fix:** it is deleted. The search that is left compares integers.
- **Tests:** the case, and `engine/reducers_trip_no_traps`.
- **Cost:** `min` and `max` take as long as `minloc` and `maxloc`.
