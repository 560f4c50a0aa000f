# WRF's files that give their times only as text could not be joined

- **Found by:** an independent test of imports.
- **Showed:** `formats/join_refuses_times_as_text`.
- **Cause:** no attribute names `Times`, so it was never read.
- **Fix:** a variable with no other times keeps `Times` as a coordinate. Files without coordinates must agree in WRF's attributes of place.
- **Tests:** the case, and `test_two_domains_of_wrf`.
- **Cost:** none known.
