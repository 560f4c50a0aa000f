# Bounds of an auxiliary time were joined unconverted

- **Found by:** an independent test of the fixes of imports.
- **Showed:** `formats/other_joined_bounds_keep_their_origins`.
- **Cause:** their coordinate was sought only by name.
- **Fix:** every variable of the group is asked.
- **Tests:** the case.
- **Cost:** a variable with no units and an axis of two reads all its neighbours' attributes.
