# `a += values` on a Python handle wrote nothing

- **Showed:** `python/in_place_operators_lose_writes`. Later writes through that name were lost too.
- **Found by:** a tester (model) of the clients.
- **Cause:** Python fell back on NumPy's `__radd__`, and bound the name to its result.
- **Fix:** the in-place operators raise `TypeError`, as they did for a number.
- **Tests:** the case. **Cost:** none. **Tried:** nothing else.
