# Hertz were joined to radians a second

- **Found by:** an independent test of imports.
- **Showed:** `formats/hertz_join_radians_a_second`. So `m/rad` joined `m rad`, and `degrees_north` joined `degrees_east`.
- **Cause:** UDUNITS takes a radian for 1, and a direction for a mere spelling.
- **Fix:** units must have the same power of the radian in UDUNITS' definition of them, and must not name two directions.
- **Tests:** the case, and `test_only_spellings_of_one_thing_join`.
- **Cost:** `rad s-1` no longer joins `s-1`.
- **Tried:** to look only for the word "rad", which missed its power.
