# A reversed slice of five axes had its neighbours' values

- **Found by:** an independent test of the clients.
- **Showed:** `python/engine_reverses_five_axes_wrongly`.
- **Cause:** keys for stacked axes went through an adapter that xarray 2023.1 gets wrong.
- **Fix:** only keys of points use it.
- **Tests:** the case.
- **Cost:** none.
