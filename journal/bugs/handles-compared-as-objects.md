# `a == 0` on a handle was a single False

- **Showed:** `np.where(a == -999, np.nan, a)` masked nothing, and `np.all(a == b)` was false for equal arrays.
- **Found by:** a tester (model) of the clients.
- **Cause:** `tarn.Array` had no `==`, so Python compared identities.
- **Fix:** beside a number or a list it raises, as `a > 0` does. Beside another handle, the result still says whether they are one object, and raises if NumPy takes it for an array.
- **Tests:** `python/handle_equals_is_false`.
- **Cost:** none.
- **Tried:** on paper, to raise for two handles. That would break `a in handles`.
