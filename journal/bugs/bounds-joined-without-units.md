# Time bounds that were imported by themselves were joined unconverted

- **Found by:** an independent test of imports.
- **Showed:** `formats/joined_bounds_keep_their_own_origins`.
- **Cause:** bounds take their units from their coordinate, whose reference to the main variable is dropped.
- **Fix:** such a variable is given those units and that calendar.
- **Tests:** the case.
- **Cost:** none known.
