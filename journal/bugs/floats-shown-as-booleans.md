# Floats that were made with a mask's attributes were shown as booleans

- **Showed:** `python/floats_shown_as_booleans`.
- **Found by:** a tester (model) of the clients.
- **Cause:** xarray's mark `dtype="bool"` was copied like any attribute.
- **Fix:** exports and Python show it only for int8, in which xarray stores booleans.
- **Tests:** the case. **Cost:** none. **Tried:** nothing else.
