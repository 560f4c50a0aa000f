# Dates were hours from their own time coordinate

- **Found by:** an independent test of the clients.
- **Showed:** `python/dates_differ_from_their_own_axis`.
- **Cause:** pandas decodes coordinates and Tarn values, and they read `UTC+3` and a zone with no sign differently.
- **Fix:** xarray is given such a zone as `+03:00`.
- **Tests:** the case.
- **Cost:** a saved result has that spelling.
