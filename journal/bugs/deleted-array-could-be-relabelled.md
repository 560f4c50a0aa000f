# A deleted array could be relabelled

- **Found by:** the test of every request by role, in its first run.
- **Showed:** an owner's `Amend` with the ID of a deleted array succeeded. The library never sends one. By reading, attributes that were added so would count against the catalog's room for good.
- **Cause:** deleted arrays and unfinished copies were protected only by names that no request can give, and this request goes by ID.
- **Fix:** the catalog refuses it.
- **Test:** `RolesTest.GetJustWhatIsDue/Deleted`.
- **Cost:** none.
