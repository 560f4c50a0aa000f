# `shift` and `pad` of a mask raised `TypeError`

- **Showed:** `(tas > 300).shift(time=1)` said that the cluster does not compute with objects.
- **Found by:** a tester (model) of the clients.
- **Cause:** xarray makes booleans objects, so that they can be NaN.
- **Fix:** they become floats instead.
- **Tests:** `python/shifted_mask`.
- **Cost:** the result holds 0 and 1 where xarray's holds `False` and `True`.
- **Tried:** nothing else.
