# Hertz were joined to radians a second

- **Found by:** an independent test of imports.
- **Showed:** `formats/hertz_join_radians_a_second`.
- **Cause:** UDUNITS takes a radian for 1.
- **Fix:** units that name a plane angle differ from those that don't, as with solid angles.
- **Tests:** the case.
- **Cost:** `rad s-1` no longer joins `s-1`.
