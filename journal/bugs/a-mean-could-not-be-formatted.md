# `f"{tas.mean():.2f}"` raised `TypeError`

- **Showed:** on any `DataArray` on the cluster.
- **Found by:** a tester (model) of the clients.
- **Cause:** `LazyArray` had no `__format__`.
- **Fix:** a single value is computed and formatted.
- **Tests:** `python/formatting_a_mean`.
- **Cost:** none.
- **Tried:** nothing else.
