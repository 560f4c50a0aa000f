# A save under a colleague's name failed last, and advised itself

- **Showed:** all was computed, and the error said to give the `mode="w"` that was given.
- **Found by:** an independent model tester.
- **Cause:** another user's private array counts as absent until the publication.
- **Fix:** the save asks the catalog first.
- **Tests:** `xarray/save_under_a_colleagues_name_fails_last_and_advises_itself`.
- **Cost:** one more look-up for each name, for users other than the operator.
