# Files with their origin in `time_origin` were joined out of order

- **Found by:** an independent test of imports.
- **Showed:** two days whose units were plain `hours` were sorted by their bare numbers.
- **Cause:** only `units` and `calendar` were compared.
- **Fix:** coordinates whose units have no origin must agree in `time_origin`.
- **Tests:** `formats/join_ignores_time_origin`.
- **Cost:** such files are refused until their units have an origin.
