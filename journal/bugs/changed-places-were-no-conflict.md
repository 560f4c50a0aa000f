# Indexing by changed places raised a plain error

- **Showed:** a retry on `Conflict` ended the program.
- **Found by:** an independent model tester.
- **Cause:** the failures of early reads were not checked against their reads.
- **Fix:** Tarn's own errors are.
- **Tests:** `xarray/indexing_by_changed_places_is_no_conflict`.
- **Cost:** none.
