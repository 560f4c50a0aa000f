# A replacement from the file engine dropped an appended day

- **Showed:** after another opening, the old variable replaced the longer array.
- **Found by:** an independent model tester.
- **Cause:** the variable took the longer handle, so its reads looked current.
- **Fix:** such a read leaves a past read that is outdated.
- **Tests:** `xarray/replacement_through_the_engine_loses_an_appended_day`.
- **Cost:** none.
