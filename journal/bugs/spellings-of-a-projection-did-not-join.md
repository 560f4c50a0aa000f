# Two spellings of one EPSG code did not join

- **Found by:** an independent test of the fixes of imports.
- **Showed:** files with `crs` attributes of `EPSG:4326` and `epsg:4326` were refused. Release 0.4.0 joined them.
- **Cause:** the [new comparison](joins-missed-other-places.md) of those attributes went by their text.
- **Fix:** where both give an EPSG code, as a name or at the end of a WKT, equal codes agree.
- **Tests:** `test_only_spellings_of_one_thing_join`.
- **Cost:** none.
